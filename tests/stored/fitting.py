"""The jobs of fitting-N.tar.xz: a lab's fits and gradients, finished and in mid-run."""

import json
from enum import IntEnum, auto
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
from harness import LastingCluster, adhex, wait_until, write_job


class Job(IntEnum):
    """Their ids. Each has its files in folder_of(), and its name as its key."""

    DONE_FIT = auto()
    DONE_GRADIENT = auto()
    GRADIENT = auto()  # Unfinished: it has saved in its reverse pass.
    ENTERING = auto()  # Unfinished: a fit to a front that enters from outside the grid.
    SMOOTHNESS = auto()  # Unfinished: a fit with that regulariser, and a site that is 1 mm off.
    PIXELS = auto()  # Unfinished: a fit to a map whose pixels are four cells wide.

    def folder_of(self, root: Path) -> Path:
        return root / self.name.lower()

    def file_in(self, root: Path) -> Path:
        return next(self.folder_of(root).glob("job.*"))


FINISHED = Job.DONE_FIT, Job.DONE_GRADIENT
UNFINISHED_FITS = Job.ENTERING, Job.SMOOTHNESS, Job.PIXELS
CELLS, SPACING, ITERATIONS = 32, 0.25, 10


def write_sheet(folder: Path, site: list[float], observed: str | None = None, **keys: Any) -> Path:
    pace = {"center": [*site, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "forward",
        "grid": {"shape": [CELLS, CELLS, 1], "spacing": SPACING, "blocks": [2, 1, 1]},
        "time": {"dt": 0.01, "steps": 8000, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [{"stimulus": [pace]} | ({"observed": observed} if observed else {})],
    }
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "job.json").write_text(json.dumps(job | keys))
    return folder / "job.json"


def recorded(folder: Path, site: list[float], margin: int = 0) -> Any:
    """Noisy times of slower tissue, which goes on for `margin` cells below x = 0 and y = 0."""
    low, cells = -margin * SPACING, CELLS + margin
    grid = {"shape": [cells, cells, 1], "spacing": SPACING, "origin": [low, low, 0]}
    truth = write_sheet(folder, site, grid=grid, tissue={"sigma_l": 0.24, "sigma_t": 0.24})
    adhex("run", truth, "--out", folder / "out", "--threads", 1)
    times = np.load(folder / "out/activation_0.npy")[margin:, margin:]
    return times + np.random.default_rng(0).normal(0, 0.05, times.shape)


def write_jobs(root: Path) -> None:
    def fit(job: Job, site: list[float], observed: str, **keys: Any) -> Path:
        table = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}, "iterations": ITERATIONS}
        saving = {"save_every": 8000}
        folder = job.folder_of(root)
        write_sheet(folder, site, observed, kind="fit", fit=table | keys, resources=saving)
        return folder / observed

    paced = recorded(root / "paced", [2, 2])
    np.save(fit(Job.DONE_FIT, [2, 2], "lat.npy"), paced)
    np.save(fit(Job.SMOOTHNESS, [3, 2], "lat.npy", regulariser="smoothness"), paced)
    np.save(fit(Job.ENTERING, [1, 1], "lat.npy"), recorded(root / "wider", [-4, -3], margin=24))
    affine = np.diag([4 * SPACING, 4 * SPACING, SPACING, 1])
    affine[:2, 3] = 1.5 * SPACING
    pixels = paced.reshape(CELLS // 4, 4, CELLS // 4, 4, 1).mean((1, 3))
    nibabel.save(nibabel.Nifti1Image(pixels, affine), fit(Job.PIXELS, [2, 2], "camera.nii"))
    slab = {"shape": (10, 6, 4), "blocks": (3, 1, 1)}
    write_job(Job.DONE_GRADIENT.folder_of(root), steps=200, **slab)
    saving = "[resources]\nsave_every = 8000"
    write_job(Job.GRADIENT.folder_of(root), steps=60_000, extra=saving, **slab)


def keep_fitting(cluster: LastingCluster, root: Path) -> None:
    """It leaves a backup, and beside each job `result`: what this release makes of it."""

    def status(job: Job) -> Any:
        return cluster.json("status", job.value)

    def submit(job: Job) -> None:
        assert cluster.submit(job.file_in(root), "--key", job.name) == str(job)

    write_jobs(root)
    for job in FINISHED:
        submit(job)
        cluster.result(job.value, job.folder_of(root) / "result")
    for job in *UNFINISHED_FITS, Job.GRADIENT:
        out = job.folder_of(root) / "result"
        adhex("run", job.file_in(root), "--out", out, "--nodes", 3, "--threads", 1)
    submit(Job.GRADIENT)
    wait_until(lambda: status(Job.GRADIENT)["saved_phase"] == "reverse")
    for job in UNFINISHED_FITS:
        submit(job)
    cluster.run("records", "backup", root / "backup", "--data", cluster.data("n0"))
    wait_until(lambda: all(len(status(job)["history"]) > 1 for job in UNFINISHED_FITS))
    states = {job.name: status(job)["state"] for job in Job if job not in FINISHED}
    cluster.cut_power()
    assert set(states.values()) == {"running"}, states
