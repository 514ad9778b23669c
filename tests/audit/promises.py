"""The promises about results, queues and callers, as users read them."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from catalogue import CALLER
from history import ENDED, History, is_submitted, unended
from recorder import OPERATOR
from registry import promise

TOLERANCE = 1e-12
BAD_INPUT = 2


def bits(folder: dict[str, Any] | None) -> object:
    if not folder or not folder["summary"]:
        return None
    keys = ("loss", "digest", "history", "beats", "receipt", "computed_share", "dense_reruns")
    return folder["arrays"], folder["tables"], [folder["summary"][key] for key in keys]


@promise
def right_bits(history: History) -> Iterator[str]:
    """A result has the bits of an undisturbed run on one node."""
    for call in history.honest("result"):
        job = call["arguments"][0]
        expected = history.expectation(job)
        if call["folder"] and expected and bits(call["folder"]) != bits(expected["folder"]):
            yield f"job {job} differs from its undisturbed run"


@promise
def matches_reference(history: History) -> Iterator[str]:
    for recipe, expected in history.expected.items():
        if (expected.get("distance") or 0) > TOLERANCE:
            yield f"{recipe} is {expected['distance']:.1e} from the reference"


@promise
def matches_dense_run(history: History) -> Iterator[str]:
    for recipe, expected in history.expected.items():
        if (expected.get("distance_from_dense") or 0) > TOLERANCE:
            yield f"{recipe} is {expected['distance_from_dense']:.1e} from its dense run"


@promise
def a_pause_changes_no_bit(history: History) -> Iterator[str]:
    """Nor does a fault make a Python program fail."""
    for call in history.honest("differentiate"):
        wanted = history.expected[f"{CALLER} {call['python_recipe']}"]["hashes"]
        if call["code"] >= 0 and [line["hashes"] for line in call["lines"]] != [wanted]:
            yield f"{call['label']} differs from a whole gradient job. {call['stderr']}"


@promise
def jobs_end_with_their_callers(history: History) -> Iterator[str]:
    """And a caller that ends by itself leaves nothing."""
    for call in history.honest("status"):
        for job in unended(call) if call.get("final") else []:
            yield f"job {job['id']} ({job['label']}) still runs"
    ended = {call["label"] for call in history.honest("differentiate") if call["code"] == 0}
    for call in history.honest("results"):
        for line in call["lines"] if call.get("final") else []:
            if line.get("label") in ended:
                yield f"{line['label']} left job {line['id']} behind"


def arrays_in(folder: dict[str, Any]) -> set[str]:
    return {name.removesuffix(".npy") for name in folder["arrays"]}


@promise
def whole_or_nothing(history: History) -> Iterator[str]:
    """Success leaves a whole folder, failure none, and a killed download either."""
    for call in history.honest("result"):
        job, folder = call["arguments"][0], call["folder"]
        if call["code"] >= 0 and (call["code"] == 0) != bool(folder):
            yield f"job {job}: exit code {call['code']} disagrees with what was written"
        summary = folder and folder["summary"]
        if folder and not (summary and arrays_in(folder) == set(summary["outputs"])):
            yield f"job {job}: the folder is partial"
        if summary and summary["receipt"]["applied"] != summary["receipt"]["expected"]:
            yield f"job {job}: the receipt does not balance"


@promise
def fits_say_what_to_trust(history: History) -> Iterator[str]:
    """Every fit has `trust`, and the intervals and sites that it was asked for."""
    for job, summary in history.summaries().items():
        kind = history.recipes.get(summary["name"], "--").split("-")[1]
        names = {"trust", *(["sigma_l_low", "sigma_l_high"] if kind == "bars" else [])}
        if summary["kind"] == "fit" and not names <= set(summary["outputs"]):
            yield f"job {job} lacks one of {sorted(names)}"
        if kind == "sites" and not summary["beats"][0]["sources"]:
            yield f"job {job} found no site"


@promise
def waiting_jobs_have_a_place(history: History) -> Iterator[str]:
    for job, sightings in history.sightings.items():
        for said in (s.said for s in sightings if "place_in_line" in s.said):
            if said["state"] == "queued" and said["place_in_line"] is None:
                yield f"job {job} waited with no place in line"


@promise
def confirmed_is_kept(history: History) -> Iterator[str]:
    """A confirmed job is saved and never unknown, and its result can be had at the end."""
    for call in history.confirmed:
        if not call["lines"][0]["saved"]:
            yield f"{call['label']} was confirmed unsaved"
    for call in history.honest("status", "result", "cancel"):
        if call["code"] == BAD_INPUT:
            yield f"{call['verb']} {call['arguments'][:1]} was turned away: {call['lines']}"
    for job, summary in history.summaries().items():
        if not summary["saved"]:
            yield f"job {job} was released unsaved"
    fetched = {
        c["arguments"][0] for c in history.honest("result") if c.get("final") and c["folder"]
    }
    for line in history.final:
        if line["state"] == "done" and line["id"] not in fetched:
            yield f"job {line['id']} is done, but its result can't be had"


@promise
def one_job_for_each_submission(history: History) -> Iterator[str]:
    for label, count in Counter(job["label"] for job in history.jobs.values()).items():
        if count > 1 or label not in history.recipes:
            yield f"{label!r} names {count} jobs"
    for call in history.submissions:
        if call["code"] >= BAD_INPUT:
            yield f"{call['label']} is sound, but was turned away: {call['lines']}"


@promise
def sequences_follow_submission(history: History) -> Iterator[str]:
    """Each job keeps a sequence of its own, above those that were confirmed before it was sent."""
    answers = [call["lines"][0] | {"label": call["label"]} for call in history.confirmed]
    names = {(a["sequence"], a["id"], a["queue"], a["label"]) for a in answers + history.final}
    for sequence, count in Counter(name[0] for name in names).items():
        if count > 1:
            yield f"sequence {sequence} was given {count} times"
    sent = {call["label"]: call["began"] for call in reversed(history.submissions)}
    for call in history.confirmed:
        sequence = call["lines"][0]["sequence"]
        for job in history.jobs.values():
            if sent.get(job["label"], 0) > call["ended"] and job["sequence"] <= sequence:
                yield f"job {job['id']} was sent after sequence {sequence} was confirmed"


@promise
def released_in_order(history: History) -> Iterator[str]:
    """Once a job is released, it and all before it in its queue stay released."""
    for job in history.jobs:
        times = [s.ended for s in history.sightings[job] if s.released]
        released = min(times, default=float("inf"))
        for other in [*history.ahead_of(job), job]:
            if any(s.released is False and s.began > released for s in history.sightings[other]):
                yield f"job {other} was not released after job {job} had been"


def may_read(user: str, queue: str) -> bool:
    return user == OPERATOR or queue.split("/")[0] in (user, "shared")


@promise
def listings_have_no_gaps(history: History) -> Iterator[str]:
    """A listing is a beginning of its jobs in sequence, with the cancelled and refused ones."""
    streamed = [line for call in history.honest("follow") for line in call["lines"]]
    stream = {"user": OPERATOR, "arguments": ["--follow"], "lines": streamed}
    in_sequence = sorted(history.jobs.values(), key=lambda job: job["sequence"])
    for call in [*history.honest("results"), stream]:
        asked = call["arguments"][1:]
        due = [
            job["id"]
            for job in in_sequence
            if may_read(call["user"], job["queue"]) and asked in ([], [job["queue"]])
        ]
        listed = [line["id"] for line in call["lines"] if is_submitted(line)]
        if listed != due[: len(listed)]:
            yield f"{call['user']}'s listing {call['arguments']} is out of order or has a gap"


@promise
def queues_are_independent(history: History) -> Iterator[str]:
    """An ended job waits only for an earlier job of its own queue that has not ended."""
    for job in history.jobs:
        for seen in history.sightings[job]:
            if seen.released is False and seen.said["state"] in ENDED:
                unended = [j for j in history.ahead_of(job) if history.known_ended(j) > seen.began]
                if not unended or str(seen.said["release_waits_for"]) not in history.ahead_of(job):
                    yield f"job {job} was held up by job {seen.said['release_waits_for']}"


@promise
def endings_are_final_and_earned(history: History) -> Iterator[str]:
    """A job ends once. Faults never refuse or cancel it."""
    cancelled = {call["arguments"][0] for call in history.honest("cancel")}
    for job in history.jobs:
        sightings = [s for s in history.sightings[job] if "state" in s.said]
        endings = {s.said["state"] for s in sightings} & set(ENDED)
        ended = history.known_ended(job)
        revived = any(s.began > ended and s.said["state"] not in ENDED for s in sightings)
        if len(endings) > 1 or revived:
            yield f"job {job} changed its state after it had ended"
        expected = history.expectation(job)
        earned = {"done" if not expected or expected["folder"] else "refused"}
        for ending in endings - earned - ({"cancelled"} if job in cancelled else set()):
            yield f"job {job} is {ending} without cause"


@promise
def queues_are_private(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.get("trespass") and call["code"] in (0, 3):
            yield f"{call['user']} could {call['verb']} {call['arguments']}"


@promise
def bad_jobs_are_turned_away(history: History) -> Iterator[str]:
    """So is another job under a used key. Exit code 1 is an outage."""
    for call in history.calls:
        if call.get("bad") and call["code"] not in (1, BAD_INPUT):
            yield f"a bad job gave exit code {call['code']}: {call['arguments']}"


@promise
def every_job_ends(history: History) -> Iterator[str]:
    """Once faults stop, every job is released, and no command hangs or crashes."""
    for job in history.jobs.keys() - {line["id"] for line in history.final}:
        yield f"job {job} was never released"
    for call in history.calls:
        if call["code"] < 0 and not call["interrupted"]:
            yield f"{call['verb']} {call['arguments'][:1]} hung or crashed ({call['code']})"
    if not history.final:
        yield "the record has no final listing"
