"""The promises about jobs that are verified, previewed, stopped, run again or removed."""

from collections.abc import Iterator

from history import History
from promises import BAD_INPUT, TOLERANCE, bits
from registry import promise

OUTAGE = 1


@promise
def exchange_is_transposed(history: History) -> Iterator[str]:
    """`verify` passes on the cluster, and its inner products agree."""
    for call in history.passing("verify"):
        checks = [check for line in call["lines"] for check in line.get("checks", [])]
        pairs = [(c["left"], c["right"]) for c in checks if "L^T" in c["name"]]
        agree = all(abs(left - right) < TOLERANCE * abs(left) for left, right in pairs)
        if call["code"] != 0 or not pairs or not agree:
            yield f"{call['passing']} was not verified: {call['lines']}"


@promise
def a_rerun_has_the_same_bits(history: History) -> Iterator[str]:
    """Even if the first job was stopped, or has been removed. No removal harms another job."""
    for call in history.passing("submit", "rerun", "stop", "result"):
        waits = call["verb"] == "result" and "--preview" not in call["arguments"]
        if call["code"] not in ((0,) if waits else (0, OUTAGE)):
            yield f"{call['passing']}: {call['verb']} failed: {call['lines']}"
        elif waits and not call.get("unfinished"):
            expected = history.expected[call["recipe"]]
            if bits(call["folder"]) != bits(expected["folder"]):
                yield f"job {call['arguments'][0]} differs from its undisturbed run"


@promise
def an_unfinished_fit_is_a_beginning(history: History) -> Iterator[str]:
    """A preview or a stopped fit has the first iterations of the whole fit, and loses none."""
    shown: dict[str, int] = {}
    for call in history.passing("result"):
        if call.get("unfinished") and call["folder"]:
            job, summary = call["arguments"][0], call["folder"]["summary"]
            rows = summary["history"]
            whole = history.expected[call["recipe"]]["folder"]["summary"]["history"]
            if rows != whole[: len(rows)]:
                yield f"job {job} has other iterations than its undisturbed run"
            if len(rows) < shown.get(job, 0):
                yield f"job {job} lost an iteration that a preview had shown"
            if summary["preview"] == bool(summary["digest"]):
                yield f"job {job}: a result has a digest, and a preview has none"
            shown[job] = len(rows)


@promise
def removed_jobs_stay_gone(history: History) -> Iterator[str]:
    removed = {c["arguments"][0] for c in history.passing("remove") if c["code"] == 0}
    for call in history.passing("remove"):
        if call["code"] not in (0, OUTAGE):
            yield f"job {call['arguments'][0]} could not be removed: {call['lines']}"
    for call in history.passing("status"):
        if call["arguments"][0] in removed and call["code"] not in (OUTAGE, BAD_INPUT):
            yield f"job {call['arguments'][0]} is still known"
    for call in history.honest("results"):
        for line in call["lines"] if call.get("final") else []:
            if line.get("id") in removed:
                yield f"job {line['id']} came back"
