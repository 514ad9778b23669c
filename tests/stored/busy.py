"""The jobs of busy-N.tar.xz: what an upgrade finds on a cluster that is in use."""

import json
import signal
from enum import IntEnum, auto
from pathlib import Path
from typing import Any

import numpy as np
from harness import LastingCluster, adhex, adhex_json, wait_until, write_job


class Job(IntEnum):
    """Their ids. Each has its files in folder_of(), and its name as its key."""

    ADAS = auto()  # Finished: a researcher's gradient with a mask, in rounds of 3 steps.
    ON_CELLS = auto()  # Finished: sound from a point and a plane, read on cells.
    WIDE_SOURCE = auto()  # Finished.
    BETWEEN_CELLS = auto()  # Finished: sound that is read between cells.
    FIT = auto()  # Unfinished: it has saved in the second beat of a later iteration.
    SOUND_FIT = auto()  # Unfinished, with a wide source.
    ENDLESS = auto()  # Unfinished, with a wide source.
    WAITING = auto()  # A fit that has not begun, since it needs all nodes and one is down.
    LONG_SOUND = auto()  # Unfinished, on cells.

    def folder_of(self, root: Path) -> Path:
        return root / self.name.lower()


SHAPE = (10, 6, 4)
SECOND_BEAT = """
[[beat]]
observed = "lat.npy"
stimulus = [{ center = [0.0, 0.5, 0.0], radius = 1.5, duration = 2.0, amplitude = 0.5 }]
"""


def write_sound(
    folder: Path, radius: float = 0.25, x: float = 8, steps: int = 60, **keys: Any
) -> Path:
    folder.mkdir()
    pulse = {"amplitude": 1, "duration": 0.001}
    point = {"center": [3, 4, 0], "radius": radius}
    plane = {"lo": [5.9, -1, -1], "hi": [6.1, 500, 1]}
    beat = {"stimulus": [point | pulse, plane | pulse], "receivers": [[x, 5, 0]]}
    if "fit" in keys:
        np.save(folder / "recorded.npy", np.resize(np.sin(np.arange(32) / 5), (1, steps)))
        beat["observed"] = "recorded.npy"
    job = {
        "kind": "forward",
        "grid": {"shape": [12, 10, 1], "spacing": 1, "blocks": [1, 1, 1]},
        "time": {"dt": 2e-4, "steps": steps},
        "model": {"name": "acoustic"},
        "beat": [beat],
    }
    (folder / "job.json").write_text(json.dumps(job | keys))
    return folder / "job.json"


def write_jobs(root: Path) -> dict[Job, Path]:
    def heart(job: Job, **keys: Any) -> Path:
        return write_job(job.folder_of(root), shape=SHAPE, **keys)

    def sound(job: Job, **keys: Any) -> Path:
        return write_sound(job.folder_of(root), **keys)

    mask = np.ones(SHAPE, np.uint8)
    mask[6:, 3:] = 0
    endless = {"parameters": ["speed"], "bounds": {"speed": [1000, 2000]}, "iterations": 5000}
    wide = {"shape": [400, 400, 1], "spacing": 1, "blocks": [3, 1, 1]}
    unsaved = {"save_every": 0}
    one_block_each = "[resources]\nmemory_per_node = 250_000"
    saving = "[resources]\nsave_every = 2000"
    return {
        Job.ADAS: heart(Job.ADAS, blocks=(1, 1, 1), steps=200, round_steps=3, mask=mask),
        Job.ON_CELLS: sound(Job.ON_CELLS),
        Job.WIDE_SOURCE: sound(Job.WIDE_SOURCE, radius=1.5),
        Job.BETWEEN_CELLS: sound(Job.BETWEEN_CELLS, x=8.5),
        Job.SOUND_FIT: sound(
            Job.SOUND_FIT, radius=1.5, steps=100_000, kind="fit", fit=endless, resources=unsaved
        ),
        Job.ENDLESS: sound(Job.ENDLESS, radius=1.5, steps=10**7, grid=wide, resources=unsaved),
        Job.LONG_SOUND: sound(Job.LONG_SOUND, steps=4000, grid=wide, resources=unsaved),
        Job.FIT: heart(
            Job.FIT,
            kind="fit",
            blocks=(3, 1, 1),
            steps=4000,
            iterations=5,
            extra=SECOND_BEAT + saving,
        ),
        Job.WAITING: heart(
            Job.WAITING, kind="fit", blocks=(3, 1, 1), steps=200, extra=one_block_each
        ),
    }


def add_ada(cluster: LastingCluster) -> Path:
    cluster.run("user", "add", "ada", "--out", cluster.folder / "ada.toml")
    return cluster.folder / "ada.toml"


def keep_busy(cluster: LastingCluster, root: Path) -> None:
    """Beside each job it leaves `result`: what this release makes of it, given the time."""
    files, ada = write_jobs(root), add_ada(cluster)

    def submit(job: Job) -> None:
        user = ada if job == Job.ADAS else cluster.file
        made = adhex_json("submit", files[job], "--key", job.name, "--cluster", user)
        assert int(made["id"]) == job

    def status(job: Job) -> Any:
        return cluster.json("status", job.value)

    def deep_in_the_fit() -> bool:
        now = status(Job.FIT)
        assert now["state"] == "running"
        return bool(now["evaluation"] > 2 and now["beat"] == 1 and now["saved_phase"] == "reverse")

    for job in Job.FIT, Job.WAITING, Job.LONG_SOUND:
        adhex(
            "run", files[job], "--out", job.folder_of(root) / "result", "--nodes", 3, "--threads", 1
        )
    for job in Job.ADAS, Job.ON_CELLS, Job.WIDE_SOURCE, Job.BETWEEN_CELLS:
        submit(job)
        cluster.result(job.value, job.folder_of(root) / "result")
    cluster.signal(cluster.nodes[0])
    wait_until(lambda: cluster.count_up() == 2)
    submit(Job.FIT)
    wait_until(lambda: status(Job.FIT)["evaluation"] > 1)
    for job in Job.SOUND_FIT, Job.ENDLESS, Job.WAITING:
        submit(job)
    wait_until(lambda: len(status(Job.SOUND_FIT)["history"]) > 1)
    wait_until(deep_in_the_fit)
    submit(Job.LONG_SOUND)
    states = {job.name: status(job)["state"] for job in Job if job >= Job.FIT}
    for node in cluster.nodes[1:]:
        cluster.signal(node, signal.SIGKILL)
    assert states["WAITING"] == "queued" and "done" not in states.values(), states
