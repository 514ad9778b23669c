"""Adds to a record of load.py what its cluster gives back after a restore from the archive."""

import argparse
import shlex
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from history import History, is_submitted
from recorder import OPERATOR, Client, Deadline, Recorder, describe_result
from registry import promise


def endings(lines: list[dict[str, Any]]) -> list[list[object]]:
    keys = ("id", "sequence", "queue", "user", "label", "state")
    return [[line[key] for key in keys] for line in lines if is_submitted(line)]


@promise
def the_archive_brings_all_back(history: History) -> Iterator[str]:
    """And no id is given again. The other promises judge the bits of what comes back."""
    done = {line["id"] for line in history.final if line["state"] == "done"}
    before = [line for call in history.calls if "restored" not in call for line in call["lines"]]
    last_id = max((int(line["id"]) for line in before if line.get("id")), default=0)
    for call in (call for call in history.calls if "restored" in call):
        verb, arguments = call["verb"], call["arguments"]
        if verb == "results" and endings(call["lines"]) != endings(history.final):
            yield "the restored cluster lists other jobs"
        if verb == "result" and arguments[0] in done and not call["folder"]:
            yield f"job {arguments[0]} came back without its result"
        if verb == "rerun" and (call["code"] != 0 or int(call["lines"][0]["id"]) <= last_id):
            yield f"the restored cluster gave no new id: {call['lines']}"


def fetch_all(operator: Client, recorder: Recorder, scratch: Path) -> None:
    """Lists the jobs, runs the last of them again, and downloads every result."""
    note = {"restored": True}
    lines = recorder.add(operator.call("results") | note)["lines"]
    done = [line["id"] for line in lines if is_submitted(line) and line["state"] == "done"]
    # Until a second keeper has joined, a result rightly says that it is not saved. A new job waits
    # for that keeper, so it comes first.
    for job in done[-1:]:
        recorder.add(operator.call("rerun", job) | note | {"passing": "restored"})
    for job in done:
        call = operator.call("result", job, "--out", scratch / job)
        recorder.add(call | note | {"folder": describe_result(scratch / job)})


def main(command_line: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=shlex.split, required=True, help="the adhex command")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--patience", type=float, default=600, help="seconds for all calls")
    options = parser.parse_args(command_line)
    deadline = Deadline(time.monotonic() + options.patience)
    operator = Client(options.program, OPERATOR, options.cluster, deadline)
    with tempfile.TemporaryDirectory() as scratch:
        fetch_all(operator, Recorder(options.record), Path(scratch))


if __name__ == "__main__":
    main()
