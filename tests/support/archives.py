"""Runs jobs with an archive, and reads its folder as docs/archive.md describes it."""

import os
import signal
import subprocess
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from harness import finish, read_result, start, wait_until


class Entry(NamedTuple):
    """What an entry's name says. Entries sort by how far the job had come."""

    is_result: bool
    evaluations: int
    coarse_runs: int
    beat: int
    dense_reruns: int
    steps: int
    path: Path


@dataclass
class ArchivedRun:
    """One command line, which can be given any number of times."""

    job: Path
    folder: Path

    @property
    def archive(self) -> Path:
        return self.folder / "archive"

    @property
    def out(self) -> Path:
        return self.folder / "out"

    def start(
        self, *more: object, nodes: int | None = 2, out: Path | None = None
    ) -> "subprocess.Popen[str]":
        local = ["--nodes", nodes, "--threads", 1] if nodes else []
        return start(
            "run", self.job, "--out", out or self.out, "--archive", self.archive, *local, *more
        )

    def finish(self, *more: object, nodes: int | None = 2) -> tuple[Any, str]:
        """Runs it to its end. Gives its result.json, and what it printed on stderr."""
        said = finish(self.start(*more, nodes=nodes)).stderr
        return read_result(self.out), said

    def files(self) -> list[Path]:
        return sorted(self.archive.glob("*/*"))

    def entries(self) -> list[Entry]:
        """Of saves and results, the furthest last."""
        names = [(path.name.split("-"), path) for path in self.files() if path.suffix == ".entry"]
        return sorted(
            Entry(words[0] == "result", *map(int, words[1:6]), path)
            for words, path in names
            if words[0] != "inputs"
        )

    def wait_for(self, process: "subprocess.Popen[str]", test: Callable[[Entry], bool]) -> None:
        wait_until(lambda: any(map(test, self.entries())) or process.poll() is not None)
        assert process.poll() is None, process.communicate()

    def set_fault(self, word: object) -> None:
        """See archive/faulty_folder.c."""
        self.folder.mkdir(exist_ok=True)
        for suffix in "changes", "stalled":
            self.archive.with_suffix(f".{suffix}").unlink(missing_ok=True)
        (self.folder / "next").symlink_to(str(word))
        (self.folder / "next").replace(self.archive.with_suffix(".fault"))

    def has_stalled(self) -> bool:
        return self.archive.with_suffix(".stalled").exists()


def kill_all(process: "subprocess.Popen[str]") -> None:
    """Ends a command and the nodes that it has started, at one instant."""
    if process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        children: list[int] = []
        for task in Path(f"/proc/{process.pid}/task").glob("*"):
            with suppress(OSError):
                children += map(int, (task / "children").read_text().split())
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in children:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
        process.kill()
    process.communicate()
