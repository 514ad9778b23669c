"""The jobs of archived-N.tar.xz and unreached-N.tar.xz, of which only an archive is left."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import nibabel
import numpy as np
from fitting import CELLS, SPACING, recorded, write_sheet
from harness import PROGRAM, adhex, lasting_cluster, wait_until, write_job


def leave_an_archive(root: Path) -> None:
    """It holds a finished gradient and an unfinished fit. Each has its result beside it."""
    slab = {"shape": (10, 6, 4), "blocks": (3, 1, 1)}
    gradient = write_job(root / "gradient", steps=200, **slab)
    fit = write_job(root / "fit", kind="fit", steps=12_000, **slab)
    adhex("run", fit, "--out", root / "result-2", "--threads", 1)
    with lasting_cluster(root / "cluster", 3, more=("--archive", root / "archive")) as cluster:
        cluster.result(cluster.submit(gradient, "--key", "monday"), root / "result-1")
        wait_until(lambda: cluster.json("status")["archive"]["jobs_behind"] == 0)
        cluster.submit(fit)
        wait_until(lambda: cluster.json("status", 2)["archive"]["has"] not in ("", "the inputs"))
        state = cluster.json("status", 2)["state"]
        cluster.cut_power()
    assert state == "running"
    shutil.rmtree(root / "cluster")


def leave_unreached_points(root: Path) -> None:
    """It holds an unfinished fit to electrodes and to pixels, some blank, in too short a run."""
    times = recorded(root / "truth", [2, 2])
    shutil.rmtree(root / "truth")
    pixels = times.reshape(CELLS // 2, 2, CELLS // 2, 2, 1).mean((1, 3))
    places = (2 * np.indices(pixels.shape).reshape(3, -1).T + [0.5, 0.5, 0]) * SPACING
    np.save(root / "electrodes.npy", np.column_stack([places, pixels.ravel()]))
    affine = np.diag([1.7 * SPACING, 1.7 * SPACING, SPACING, 1])
    pixels[1::3, 1::3] = np.nan
    nibabel.save(nibabel.Nifti1Image(pixels, affine), root / "camera.nii")
    table = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}, "iterations": 8}
    time = {"dt": 0.002, "steps": round(0.7 * times.max() / 0.002), "dense": True}
    file = write_sheet(root, [2, 2], kind="fit", fit=table | {"pinned": True}, time=time)
    job = json.loads(file.read_text())
    job["beat"] = [job["beat"][0] | {"observed": seen} for seen in ("electrodes.npy", "camera.nii")]
    file.write_text(json.dumps(job))
    adhex("run", file, "--out", root / "result", "--threads", 1)
    words = [PROGRAM, "run", file.name, "--out=out", "--archive=archive", "--threads=1"]
    with subprocess.Popen(words, cwd=root, stderr=subprocess.PIPE, text=True) as run:
        next(line for line in run.stderr or () if re.match(r" +[3-5] +\d+ ", line))
        run.terminate()
        assert re.search("has iteration [2-5]", run.communicate()[1])
