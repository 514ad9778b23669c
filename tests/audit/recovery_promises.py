"""The promises about saves, and about what a fault costs."""

import re
from collections.abc import Iterator
from itertools import pairwise, permutations
from typing import Any

from history import History, Sighting
from registry import promise

# Every cause of a recovery but a failure of the job's own checks.
FAULT_OR_MOVE = re.compile(
    "was silent|was restarted|heard nothing|can't reach each other|no node that answers"
    "|gave its turn|gave back machines|gets more machines"
    "|runs faster|more memory|of its speed|has a slow|more tiles are awake"
    "|is being drained"
)
# Nodes that the leader can't hear may go on for long after its last word of them.
CUT_OFF = re.compile("cut off|can't reach|heard nothing")
LONGEST_SEGMENT = 128  # steps


def saved_position(said: dict[str, Any]) -> tuple[int, ...]:
    """Grows as a job goes on."""
    if (step := said["saved_step"]) is None:
        return ()
    in_beat = (1, -step) if said["saved_phase"] == "reverse" else (0, step)
    return said["saved_evaluation"], said["saved_beat"], *in_beat


@promise
def saved_steps_hold(history: History) -> Iterator[str]:
    """No job goes back behind a step that was shown as saved, while one disk is lost at a time."""
    for job in history.sightings:
        for polls in polls_by_pass(history, job):
            for early, late in permutations(polls, 2):
                if early.ended < late.began and went_back(early.said, late.said):
                    yield f"job {job} went back behind {saved_position(early.said)}"
    for job, summary in history.summaries().items():
        places = [saved_position(fault) for fault in summary["recoveries"]]
        if sum(late < early for early, late in pairwise(places)) > summary["dense_reruns"]:
            yield f"job {job} went on from {places}"


def polls_by_pass(history: History, job: str) -> list[list[Sighting]]:
    """A job with a dense rerun begins its forward pass again, once."""
    polls = [s for s in history.sightings[job] if "saved_step" in s.said]
    polls.sort(key=lambda s: s.began)
    folder = (history.expectation(job) or {}).get("folder")
    if folder and folder["summary"]["dense_reruns"]:
        for number, (early, late) in enumerate(pairwise(s.said for s in polls), 1):
            if early["saved_phase"] == "forward" and went_back(early, late):
                return [polls[:number], polls[number:]]
    return [polls]


def went_back(early: dict[str, Any], late: dict[str, Any]) -> bool:
    since = late["recoveries"][len(early["recoveries"]) :]
    places = [*since, late] if late["state"] == "running" else since
    return any(saved_position(place) < saved_position(early) for place in places)


@promise
def no_check_fails(history: History) -> Iterator[str]:
    """A rollback repairs what a job's own checks find, so the bits alone would hide such a bug."""
    told = [(job, s.said) for job, sightings in history.sightings.items() for s in sightings]
    for job, said in [*told, *history.summaries().items()]:
        for recovery in said.get("recoveries", []):
            if not FAULT_OR_MOVE.search(recovery["cause"]):
                yield f"job {job} failed a check: {recovery['cause']}"


def segment_of(summary: dict[str, Any]) -> int:
    """At most, in cell-steps."""
    job = summary["job"]
    return int(min(LONGEST_SEGMENT, job["steps"] // 4) * job["simulated_cells"])


def with_ample_memory(history: History) -> dict[str, Any]:
    """The results of jobs that recompute each round once."""
    summaries = history.summaries().items()
    return {j: s for j, s in summaries if "memory_per_node" not in s["keys"].get("resources", {})}


def has_coarse_grid(summary: dict[str, Any]) -> bool:
    return any(row["coarse_evaluations"] for row in summary["history"])


def work_until(phase: str, step: int, steps: int) -> int:
    """A beat's steps: forward, recomputed and reverse."""
    return {"loading": 0, "forward": step, "reverse": 3 * steps - 2 * step}.get(phase, 3 * steps)


@promise
def redone_work_is_bounded(history: History) -> Iterator[str]:
    """By the work since the save, and one segment's tape.

    A recovery's step is the leader's last word, which a block can pass by two of `save_every`.
    """
    for job, summary in with_ample_memory(history).items():
        save_every = summary["keys"].get("resources", {}).get("save_every")
        if not save_every or len(summary["beats"]) > 1 or summary["dense_reruns"]:
            continue
        steps, cells = summary["job"]["steps"], summary["job"]["simulated_cells"]
        for fault in summary["recoveries"]:
            in_one_beat = fault["evaluation"] == fault["saved_evaluation"] and not (
                has_coarse_grid(summary) and fault["saved_phase"] == "loading"
            )
            if not in_one_beat or CUT_OFF.search(fault["cause"]):
                continue
            saved = work_until(fault["saved_phase"], fault["saved_step"], steps)
            step = fault["saved_step"] if fault["step"] is None else fault["step"]
            since = max(work_until(fault["phase"], step, steps) - saved, 0)
            if fault["redone_cell_steps"] > (since + 4 * save_every) * cells + segment_of(summary):
                yield f"job {job} redid more than it had done since its save: {fault}"


@promise
def redone_work_is_reported(history: History) -> Iterator[str]:
    """The recoveries' figures add up to what the job computed beyond its undisturbed run.

    Where saves lie moves each beat's work by up to a segment. The share of redone cells that were
    awake is an estimate, and work on a coarse grid is left out.
    """
    for job, summary in with_ample_memory(history).items():
        if not (expected := history.expectation(job)) or not expected["folder"]:
            continue
        calm = expected["folder"]["summary"]
        extra = summary["effort"]["cell_steps"] - calm["effort"]["cell_steps"]
        reported = sum(fault["redone_cell_steps"] for fault in summary["recoveries"])
        evaluations = 1 + max((row["evaluations"] for row in summary["history"]), default=0)
        beats = len(summary["beats"])
        run = summary["job"]["steps"] * summary["job"]["simulated_cells"]
        # The history lacks the gradients for trust and error bars.
        gradients = max(evaluations * beats, calm["effort"]["cell_steps"] // (3 * run))
        segments = gradients + len(summary["recoveries"])
        if any(beats % (s.said.get("beats_at_once") or 1) for s in history.sightings[job]):
            # In the last turn, a team with no beat repeats another's, at most densely.
            extra = min(extra, max(reported, extra - 3 * run))
        factor = 1 if summary["computed_share"] == 1 and not summary["dense_reruns"] else 4
        if has_coarse_grid(summary):
            extra = min(extra, reported)
        low, high = sorted((extra, reported))
        if high > factor * max(low, 0) + segments * segment_of(summary):
            yield f"job {job} computed {extra} cell-steps more, and reports {reported}"
