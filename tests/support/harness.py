"""Runs the real program, writes small jobs, and looks after local clusters."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("ADHEX_PROGRAM", ROOT / "build/bin/adhex")).resolve()
# Only a hang takes this long, even under a sanitizer.
PATIENCE = 300.0

T = TypeVar("T")


def start(*arguments: object) -> "subprocess.Popen[str]":
    """Starts the program in a process group of its own, with its output piped."""
    return subprocess.Popen(
        [PROGRAM, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
        env={key: value for key, value in os.environ.items() if key != "ADHEX_CLUSTER"},
    )


def finish(process: "subprocess.Popen[str]", code: int = 0) -> "subprocess.CompletedProcess[str]":
    """Waits for the program, and asserts its exit code."""
    try:
        out, err = process.communicate(timeout=PATIENCE)
    finally:
        process.kill()
    assert process.returncode == code, f"{process.args!r} gave {process.returncode}:\n{out}{err}"
    return subprocess.CompletedProcess(process.args, code, out, err)


def adhex(*arguments: object, code: int = 0) -> "subprocess.CompletedProcess[str]":
    """Runs the program, and asserts its exit code."""
    return finish(start(*arguments), code)


def adhex_json(*arguments: object, code: int = 0) -> Any:
    """The one object that a command prints with --json."""
    return json.loads(adhex(*arguments, "--json", code=code).stdout)


def read_result(folder: Path) -> Any:
    """A result's result.json."""
    return json.loads((folder / "result.json").read_text())


def wait_until(condition: Callable[[], T | None]) -> T:
    """The first true value of `condition`."""
    deadline = time.monotonic() + PATIENCE
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.01)
    return value


def write_job(
    folder: Path,
    *,
    kind: str = "gradient",
    shape: tuple[int, int, int] = (24, 16, 8),
    blocks: tuple[int, int, int] = (3, 2, 2),
    steps: int = 300,
    round_steps: int | None = None,
    dense: bool = False,
    mask: Any = None,
    iterations: int = 3,
    seed: int = 0,
    extra: str = "",
) -> Path:
    """Writes a job on a slab that is paced at one corner. `extra` goes at the end of its file.

    The front covers about 0.045 cells a step along x, so a long slab keeps a long job alive.
    """
    folder.mkdir(parents=True, exist_ok=True)
    random = np.random.default_rng(seed)
    np.save(folder / "sigma_l.npy", random.uniform(0.25, 0.3, shape))
    x, y, z = 0.25 * np.indices(shape)
    np.save(folder / "lat.npy", np.sqrt((x / 0.5) ** 2 + (y / 0.3) ** 2 + (z / 0.3) ** 2))
    if mask is not None:
        np.save(folder / "mask.npy", mask)
    fit = f"""
[fit]
parameters = ["sigma_l", "sigma_t"]
bounds = {{ sigma_l = [0.02, 0.6], sigma_t = [0.005, 0.35] }}
iterations = {iterations}
"""
    path = folder / "job.toml"
    path.write_text(f"""kind = "{kind}"

[grid]
shape = {list(shape)}
spacing = 0.25
blocks = {list(blocks)}
{"" if mask is None else 'mask = "mask.npy"'}

[time]
dt = 0.025
steps = {steps}
{f"round_steps = {round_steps}" if round_steps else ""}
{"dense = true" if dense else ""}

[model]
name = "mitchell-schaeffer"

[tissue]
sigma_l = "sigma_l.npy"
sigma_t = 0.1
fibres = [0.9, 0.3, 0.1]

[[beat]]
observed = "lat.npy"
[[beat.stimulus]]
center = [0.0, 0.0, 0.0]
radius = 1.5
start = 0.0
duration = 2.0
amplitude = 0.5
{fit if kind == "fit" else ""}
{extra}
""")
    return path


def write_endless_job(folder: Path) -> Path:
    """A job that outlasts any test."""
    return write_job(folder, kind="forward", steps=10_000_000)


def write_long_fit(folder: Path, iterations: int = 5000, extra: str = "", **size: Any) -> Path:
    """A fit that outlasts any test: with no regulariser, it closes in on a rough true field."""
    size = {"steps": 300, "round_steps": 2} | size
    truth = write_job(folder / "truth", kind="forward", seed=1, **size)
    adhex("run", truth, "--out", folder / "truth/out", "--threads", 1)
    times = np.load(folder / "truth/out/activation_0.npy")
    job = write_job(
        folder, kind="fit", iterations=iterations, extra=f"smoothness = 0\n{extra}", **size
    )
    np.save(folder / "lat.npy", np.where(times < 0.9 * np.nanmax(times), times, np.nan))
    return job


@dataclass(frozen=True)
class LastingCluster:
    """A running cluster of `adhex cluster up`."""

    folder: Path

    @property
    def file(self) -> Path:
        return self.folder / "cluster.toml"

    @property
    def nodes(self) -> list[str]:
        return sorted(path.name for path in (self.folder / "nodes").iterdir())

    def run(self, *arguments: object, code: int = 0) -> "subprocess.CompletedProcess[str]":
        return adhex(*arguments, "--cluster", self.file, code=code)

    def json(self, *arguments: object, code: int = 0) -> Any:
        return adhex_json(*arguments, "--cluster", self.file, code=code)

    def submit(self, job: Path, *arguments: object) -> Any:
        """The new job's id."""
        return self.json("submit", job, *arguments)["id"]

    def result(self, job_id: object, out: Path) -> Any:
        """Waits for a result, writes it to `out`, and reads its result.json."""
        self.run("result", job_id, "--out", out)
        return read_result(out)

    def member(self, node: str) -> Any:
        """A node's entry in the cluster's status."""
        return next(entry for entry in self.json("status")["nodes"] if entry["name"] == node)

    def count_up(self) -> int:
        return [entry["state"] for entry in self.json("status")["nodes"]].count("up")

    def data(self, node: str) -> Path:
        return self.folder / "nodes" / node / "data"

    def pid(self, node: str) -> int:
        return int((self.folder / "nodes" / node / "pid").read_text())

    def signal(self, node: str, number: int = signal.SIGKILL) -> None:
        os.kill(self.pid(node), number)

    def cut_power(self) -> None:
        """Ends all nodes at one instant."""
        for number in signal.SIGSTOP, signal.SIGKILL:
            for node in self.nodes:
                self.signal(node, number)
        adhex("cluster", "down", "--dir", self.folder)

    def count_from_one_again(self) -> None:
        """At the next start on empty disks, as releases up to 0.6.0 did."""
        (self.data("n0") / "records").mkdir(parents=True)
        (self.data("n0") / "records/first-start").touch()

    def restart(self, node: str) -> None:
        adhex("cluster", "restart-node", node, "--dir", self.folder)


@contextmanager
def lasting_cluster(
    folder: Path, nodes: int, threads: int = 1, more: tuple[object, ...] = ()
) -> Iterator[LastingCluster]:
    """A cluster that is taken down whatever happens."""
    try:
        adhex("cluster", "up", "--nodes", nodes, "--threads", threads, "--dir", folder, *more)
        cluster = LastingCluster(folder)
        wait_until(lambda: cluster.count_up() == nodes)
        yield cluster
    finally:
        if (folder / "cluster.toml").exists():
            adhex("cluster", "down", "--dir", folder)
