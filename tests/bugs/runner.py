"""Finds and runs the cases.

A case is a script that shows one bug on the real programs. Its last line is `NAME holds: ...` or
`NAME FAILS: ...`, and it exits with 0 only in the first event. The argument `control` makes most
cases leave out their trigger.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

from harness import PROGRAM, ROOT

HERE = Path(__file__).resolve().parent
PATIENCE = 1500


class BugShowsError(AssertionError):
    """The case saw its bug."""


class NoVerdictError(Exception):
    """The case ended otherwise, as when its fault missed its moment. That is no pass."""


def table(name: str) -> dict[str, list[str]]:
    return tomllib.loads((HERE / f"{name}.toml").read_text())


def all_cases() -> list[str]:
    """As FEATURE/NAME."""
    return sorted(f"{path.parent.name}/{path.stem}" for path in HERE.glob("features/*/*.py"))


def environment(control: bool) -> dict[str, str]:
    """A user's, who has accepted no doubt."""
    given = {k: v for k, v in os.environ.items() if k not in ("ADHEX_ACCEPT", "ADHEX_CLUSTER")}
    path = [HERE, PROGRAM.parents[1] / "python"]
    ours = {"ADHEX": str(PROGRAM), "PYTHONPATH": os.pathsep.join(map(str, path))}
    return given | ours | ({"CONTROL": "1"} if control else {})


def run_case(case: str, control: bool = False) -> None:
    process = subprocess.Popen(
        [sys.executable, HERE / f"features/{case}.py", *["control"] * control],
        cwd=ROOT,
        env=environment(control),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    )
    try:
        out, err = process.communicate(timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGINT)  # So that it stops its cluster.
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=30)
        process.kill()
        raise NoVerdictError(f"no answer in {PATIENCE} s") from None
    verdicts = re.findall(r"(?m)^\S+ (holds|FAILS):? ?(.*)$", out)
    if not verdicts or (verdicts[-1][0] == "holds") != (process.returncode == 0):
        raise NoVerdictError(out + err)
    if process.returncode != 0:
        raise BugShowsError(verdicts[-1][1])
