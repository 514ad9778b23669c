"""Times a default fit of a large map on several builds of adhex in turns, and scores its fields.

    python bench/fit_versus_build.py WORK_FOLDER slab --adhex OTHER_BUILD build/bin/adhex

The truth is smooth, and is recorded in one beat with 0.2 ms of noise. That recording is not timed.
"""

import argparse
import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Job = dict[str, Any]
Array = NDArray[np.float64]
NOISE_MS = 0.2


def paced(*sites: list[float], radius: float) -> list[Job]:
    pulse = {"radius": radius, "start": 0, "duration": 2, "amplitude": 0.5}
    return [{"stimulus": [pulse | {"center": site} for site in sites]}]


def slab(options: argparse.Namespace) -> Job:
    """Its fibres turn by 120 degrees through the wall. Both conductivities are fitted."""
    angle = np.broadcast_to(np.linspace(-np.pi / 3, np.pi / 3, options.shape[2]), options.shape)
    np.save(options.work / "fibres.npy", np.stack([np.cos(angle), np.sin(angle), 0 * angle], -1))
    size = 0.125 * np.array(options.shape)
    bounds = {"sigma_l": [0.08, 0.35], "sigma_t": [0.02, 0.09]}
    return {
        "grid": {"shape": options.shape, "spacing": 0.125},
        "time": {"dt": 0.025, "steps": round(80 * size.max())},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.0625, "fibres": "fibres.npy"},
        "beat": paced(list(size * [0.25, 0.3, 0.1]), list(size * [0.8, 0.7, 0.1]), radius=1.5),
        "fit": {"parameters": list(bounds), "bounds": bounds},
    }


def ventricles(options: argparse.Namespace) -> Job:
    """Those of examples/ventricles.py, at 0.5 mm."""
    import nibabel
    from scipy import ndimage

    mask = nibabel.Nifti1Image.from_filename(options.data / "mask_0.5mm.nii.gz")
    image = nibabel.Nifti1Image.from_filename(options.data / "fibres_rulebased_1.0mm.nii.gz")
    vectors = image.get_fdata().reshape(*image.shape[:3], 3)
    _, nearest = ndimage.distance_transform_edt(~vectors.any(-1), return_indices=True)
    to_image = np.linalg.inv(image.affine) @ mask.affine
    parts = [
        ndimage.affine_transform(part, to_image, output_shape=mask.shape, order=0, mode="nearest")
        for part in np.moveaxis(vectors[tuple(nearest)], -1, 0)
    ]
    np.save(options.work / "fibres.npy", np.stack(parts, -1))
    return {
        "grid": {"mask": str(options.data.resolve() / "mask_0.5mm.nii.gz"), "spacing": 0.5},
        "time": {"duration": 280},
        "tissue": {"sigma_l": 0.6, "sigma_t": 0.2, "fibres": "fibres.npy"},
        "beat": paced([-43.5, -6, -49.5], radius=3),
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 1.25]}},
    }


def hills(random: np.random.Generator, shape: tuple[int, ...]) -> Array:
    """Factors within 20% of 1, with two to five waves across the grid."""
    axes = [axis * 2 * np.pi / max(shape) for axis in np.indices(shape, sparse=True)]
    total = np.zeros(shape)
    for way in random.normal(size=(6, 3)):
        wave = way * random.uniform(2, 5) / np.linalg.norm(way)
        total += np.sin(sum(map(np.multiply, wave, axes)) + random.uniform(0, 2 * np.pi))
    return np.asarray(1 + 0.2 * np.tanh(total / 2))


def run(options: argparse.Namespace, program: str, job: Job, out: str) -> tuple[Job, float, float]:
    """Its result.json, its processor seconds, and the peak MiB of its largest process."""
    shutil.rmtree(options.work / out, ignore_errors=True)
    path = options.work / f"{out}.json"
    path.write_text(json.dumps(job))
    command = [program, "run", str(path), "--out", str(options.work / out)]
    command += ["--nodes", str(options.nodes), "--threads", str(options.threads)]
    with path.with_suffix(".log").open("w") as log:
        _, status, usage = os.wait4(subprocess.Popen(command, stdout=log, stderr=log).pid, 0)
    if status != 0:
        raise SystemExit(path.with_suffix(".log").read_text())
    result = json.loads((options.work / out / "result.json").read_text())
    return result, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024


def record(options: argparse.Namespace, job: Job) -> None:
    random = np.random.default_rng(options.seed)
    shape = np.load(options.work / "fibres.npy", mmap_mode="r").shape[:3]
    along = hills(random, shape)
    across = along if job["fit"]["parameters"] == ["scale"] else hills(random, shape)
    tissue = dict(job["tissue"])
    for name, factors in (("sigma_l", along), ("sigma_t", across)):
        np.save(options.work / f"{name}.npy", tissue[name] * factors)
        tissue[name] = f"{name}.npy"
    forward = {key: job[key] for key in ("grid", "time", "beat")}
    run(options, options.adhex[-1], forward | {"kind": "forward", "tissue": tissue}, "truth")
    times = np.load(options.work / "truth/activation_0.npy")
    np.save(options.work / "recorded.npy", times + random.normal(0, NOISE_MS, shape))


def error_left(work: Path, name: str, guess: float) -> float:
    """As a share of the guess's, where there is a recording."""
    seen = np.isfinite(np.load(work / "recorded.npy"))
    truth, fitted = (np.load(folder / f"{name}.npy")[seen] for folder in (work, work / "fit"))
    return float(np.linalg.norm(fitted - truth) / np.linalg.norm(guess - truth))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="a recording that it has is used again")
    parser.add_argument("case", choices=["slab", "ventricles"])
    parser.add_argument("--adhex", nargs="+", required=True)
    parser.add_argument("--shape", type=int, nargs=3, default=[256, 256, 64], help="of the slab")
    parser.add_argument("--data", type=Path, help="the ventricles' folder: see ventricles.py")
    for name, default in (("seed", 0), ("repeats", 3), ("nodes", 1), ("threads", 4)):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    job = slab(options) if options.case == "slab" else ventricles(options)
    if not (options.work / "recorded.npy").exists():
        record(options, job)
    job["beat"][0]["observed"] = "recorded.npy"
    for _ in range(options.repeats):
        for number, program in enumerate(options.adhex):
            result, processor, peak = run(options, program, job | {"kind": "fit"}, "fit")
            last = result["history"][-1]
            errors = [error_left(options.work, n, job["tissue"][n]) for n in ("sigma_l", "sigma_t")]
            print(
                f"{options.case}, build {number}: {result['seconds']:.1f} s, "
                f"{processor:.0f} of processors, {peak:.0f} MiB, {last['evaluations']} runs and "
                f"{last['coarse_evaluations']} coarse, {result['effort']['cell_steps']:.3g} "
                f"cell-steps, loss {last['loss']:.5f}, errors {errors[0]:.3f} {errors[1]:.3f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
