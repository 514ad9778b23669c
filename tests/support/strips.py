"""Gradients of 4,000 steps on a strip so long that the front never reaches its end, and the means
to halt one at a chosen step."""

import fcntl
import signal
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import disks
import numpy as np
from harness import LastingCluster, adhex, read_result, wait_until, write_job

STEPS = 4000
SAVE_EVERY = 250


@dataclass(frozen=True)
class Strip:
    shape: tuple[int, int, int]
    blocks: tuple[int, int, int]
    round_steps: int

    def write(self, folder: Path, memory: int | None = None, steps: int = STEPS) -> Path:
        """One cell in fifty is not tissue."""
        limit = "" if memory is None else f"memory_per_node = {memory}"
        return write_job(
            folder,
            shape=self.shape,
            blocks=self.blocks,
            steps=steps,
            round_steps=self.round_steps,
            mask=np.random.default_rng(1).random(self.shape) > 0.02,
            extra=f"[resources]\nsave_every = {SAVE_EVERY}\n{limit}",
        )

    def undisturbed(self, cache: Path) -> Path:
        """The folder of its result with no fault, which all of pytest's processes share."""
        folder = cache / "x".join(map(str, self.blocks))
        with folder.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (folder / "out").exists():
                job = self.write(folder)
                adhex("run", job, "--out", folder / "out", "--nodes", 4, "--threads", 2)
        assert read_result(folder / "out")["beats"][0]["late"] > 0, "the front has died"
        return folder / "out"

    def wait_for(self, cluster: LastingCluster, phase: str, step: int) -> None:
        """Returns as the first block writes its save of `step`. `status` would tell too late."""
        steps_done = step if phase == "forward" else 2 * STEPS - step
        save = 1 + steps_done // self.round_steps
        wait_until(
            lambda: any(c.kind == "checkpoint" and c.save >= save for c in disks.copies(cluster))
        )

    def halt(self, cluster: LastingCluster, nodes: Iterable[str], phase: str, step: int) -> None:
        """Pauses `nodes` there. Their neighbours stop within a few rounds, so the test can look."""
        self.wait_for(cluster, phase, step)
        for node in nodes:
            cluster.signal(node, signal.SIGSTOP)
        if phase == "reverse":
            disks.assert_reverse_is_alive(cluster)


BRIEF = Strip(shape=(192, 12, 12), blocks=(32, 4, 4), round_steps=2)
SMALL = Strip(shape=(200, 10, 10), blocks=(10, 2, 2), round_steps=2)


def placed(cluster: LastingCluster, job_id: str) -> Any:
    """A job's status once it has nodes. The first of them runs its driver."""
    return wait_until(lambda: (status := cluster.json("status", job_id))["nodes"] and status)


def assert_same(result: Any, undisturbed: Path) -> None:
    clean = read_result(undisturbed)
    assert result["digest"] == clean["digest"]
    assert result["receipt"] == clean["receipt"]
    assert result["receipt"]["balanced"]
    assert result["saved"]
