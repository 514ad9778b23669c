"""Runs the program as a user would, and writes each call to a record of one JSON object a line.

A call has `user`, `verb`, `arguments`, `began`, `ended`, `code` and `lines` (the JSON it printed).
A negative code means that the load killed it. All times come from one monotonic clock.
"""

import hashlib
import json
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Call = dict[str, Any]

OPERATOR = "(operator)"
PYTHON = [sys.executable, str(Path(__file__).with_name("caller.py"))]


class Recorder:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def add(self, call: Call) -> Call:
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(call | {"wall_clock": time.time()}) + "\n")
        return call


def read_record(path: Path) -> list[Call]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def describe_result(folder: Path) -> dict[str, Any] | None:
    """What a result's folder holds, with hashes that owe nothing to the program's digest."""
    if not folder.exists():
        return None
    summary = folder / "result.json"

    def hashes(pattern: str) -> dict[str, str]:
        return {p.name: hashlib.sha256(p.read_bytes()).hexdigest() for p in folder.glob(pattern)}

    return {
        "arrays": hashes("*.npy"),
        "tables": hashes("*.csv"),
        "summary": json.loads(summary.read_text()) if summary.exists() else None,
    }


@dataclass
class Deadline:
    """On the monotonic clock. It may be put off."""

    at: float

    def has_passed(self, grace: float = 0) -> bool:
        return time.monotonic() > self.at + grace


@dataclass(frozen=True)
class Client:
    """One user's program and credentials. No call outlasts `deadline` by more than `grace`."""

    program: list[str]
    user: str
    cluster: Path
    deadline: Deadline
    grace: float = 0

    def start(self, verb: str, *arguments: object) -> "subprocess.Popen[str]":
        command = [*self.program, verb, *map(str, arguments), "--json", f"--cluster={self.cluster}"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def call(self, verb: str, *arguments: object, kill_after: float | None = None) -> Call:
        began = time.monotonic()
        process = self.start(verb, *arguments)
        while True:
            try:
                out, err = process.communicate(timeout=kill_after or 1)
                break
            except subprocess.TimeoutExpired:
                if kill_after or self.deadline.has_passed(self.grace):
                    process.kill()
        whole_lines = out.split("\n")[:-1]
        return {
            "user": self.user,
            "verb": verb,
            "arguments": list(map(str, arguments)),
            "began": began,
            "ended": time.monotonic(),
            "code": process.returncode,
            "lines": [json.loads(line) for line in whole_lines],
            "interrupted": kill_after is not None,
            "stderr": err[-400:] if process.returncode else "",
        }
