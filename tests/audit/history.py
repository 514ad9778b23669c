"""A record, indexed by job."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from catalogue import CALLER, PASSING
from recorder import Call

ENDED = ("done", "refused", "cancelled")
LISTINGS = ("results", "follow")


@dataclass(frozen=True)
class Sighting:
    """What the cluster said of a job. It was true at some time from `began` to `ended`."""

    began: float
    ended: float
    said: dict[str, Any]
    released: bool | None  # None where the answer does not tell


def is_submitted(line: dict[str, Any]) -> bool:
    """Whether a listing's line is of a job that nobody removes."""
    return "id" in line and not line.get("label", "").startswith((CALLER, PASSING))


def unended(status: Call) -> list[dict[str, Any]]:
    """The jobs in a status of the cluster that have not ended."""
    jobs = [job for line in status["lines"] for job in line.get("jobs", [])]
    return [job for job in jobs if job["state"] not in ENDED]


def sightings_in(call: Call) -> list[tuple[str, Sighting]]:
    verb, times = call["verb"], (call["began"], call["ended"])
    if "passing" in call:
        return []
    if verb == "result" and call["code"] in (0, 3):
        said = {"state": "done"} if call["code"] == 0 else {}
        return [(call["arguments"][0], Sighting(*times, said, True))]
    return [
        (line["id"], Sighting(*times, line, True if verb in LISTINGS else line.get("released")))
        for line in call["lines"]
        if is_submitted(line) and "state" in line
    ]


class History:
    def __init__(self, calls: list[Call], expected: dict[str, Any]) -> None:
        self.calls = calls
        self.expected = expected
        self.submissions = [c for c in self.honest("submit") if not c.get("bad")]
        self.confirmed = [c for c in self.submissions if c["code"] == 0]
        self.recipes = {call["label"]: call["recipe"] for call in self.submissions}
        self.final = [
            line
            for call in self.honest("results")
            for line in call["lines"]
            if call.get("final") and is_submitted(line)
        ]
        # Each job's `id`, `sequence`, `queue` and `label`, as they were first confirmed.
        self.jobs = {line["id"]: line for line in self.final}
        for call in reversed(self.confirmed):
            self.jobs[call["lines"][0]["id"]] = call["lines"][0] | {"label": call["label"]}
        self.sightings: dict[str, list[Sighting]] = defaultdict(list)
        for call in calls:
            for job, sighting in sightings_in(call):
                self.sightings[job].append(sighting)

    def honest(self, *verbs: str) -> list[Call]:
        """Calls that their user has the right to make, but for those on passing jobs."""
        return [c for c in self.calls if c["verb"] in verbs and not {"trespass", "passing"} & {*c}]

    def passing(self, *verbs: str) -> list[Call]:
        return [c for c in self.calls if c["verb"] in verbs and "passing" in c]

    def summaries(self) -> dict[str, Any]:
        """The `result.json` of each job that was downloaded."""
        folders = [call["folder"] for call in self.honest("result") if call["folder"]]
        return {f["summary"]["id"]: f["summary"] for f in folders if f["summary"]}

    def expectation(self, job: str) -> dict[str, Any] | None:
        """None for a job that nobody submitted."""
        recipe = self.recipes.get(self.jobs.get(job, {}).get("label"))
        return self.expected.get(recipe) if recipe else None

    def ahead_of(self, job: str) -> list[str]:
        """The earlier jobs of its queue."""
        mine = self.jobs[job]
        return [
            other
            for other, theirs in self.jobs.items()
            if theirs["queue"] == mine["queue"] and theirs["sequence"] < mine["sequence"]
        ]

    def known_ended(self, job: str) -> float:
        """The time by which the job had certainly ended."""
        times = [s.ended for s in self.sightings[job] if s.released or s.said["state"] in ENDED]
        return min(times, default=float("inf"))
