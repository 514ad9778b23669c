"""The main job on real ventricles: a gradient at 0.25 mm against times recorded with a scar.

    python bench/ventricles.py DATA_FOLDER WORK_FOLDER [--adhex PROGRAM] [--nodes 8]

DATA_FOLDER holds mask_0.5mm.nii.gz and fibres_rulebased_1.0mm.nii.gz. The run is checked against
the tangent run, and against the same job cut into other blocks.
"""

import argparse
import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
from numpy.typing import NDArray

SPACING = 0.25


def write_scar(data: Path, work: Path) -> list[float]:
    """Writes both conductivities with a scar in the wall, and returns a pacing site near it."""
    mask: Any = nibabel.load(data / "mask_0.5mm.nii.gz")
    tissue = np.asarray(mask.dataobj) > 0
    cells = np.argwhere(tissue)
    points = nibabel.affines.apply_affine(mask.affine, cells)  # type: ignore[no-untyped-call]
    site = points[np.argmin(np.linalg.norm(points - points.mean(axis=0), axis=1))]
    scar = points[np.argmin(abs(np.linalg.norm(points - site, axis=1) - 15))]
    factor = np.ones(tissue.shape, np.float32)
    factor[tuple(cells.T)] = np.where(np.linalg.norm(points - scar, axis=1) < 8, 0.4, 1)
    for name, healthy in ("sigma_l", 0.35), ("sigma_t", 0.12):
        image = nibabel.Nifti1Image(healthy * factor, mask.affine)  # type: ignore[no-untyped-call]
        nibabel.save(image, work / f"{name}.nii")
    return [float(x) for x in site]


def write_job(options: argparse.Namespace, name: str, site: list[float], blocks: list[int]) -> Path:
    """No `blocks` and no `options.memory` leave them to adhex."""
    limited = options.memory and name != "verified"
    recording = name == "recording"
    tissue = ('"sigma_l.nii"', '"sigma_t.nii"') if recording else (0.35, 0.12)
    path: Path = options.work / f"{name}.toml"
    path.write_text(f"""kind = "{"forward" if recording else "gradient"}"
[grid]
spacing = {SPACING}
mask = "{options.data.resolve()}/mask_0.5mm.nii.gz"
{f"blocks = {blocks}" if blocks else ""}
[time]
dt = 0.025
steps = {options.steps}
[model]
name = "mitchell-schaeffer"
[tissue]
sigma_l = {tissue[0]}
sigma_t = {tissue[1]}
fibres = "{options.data.resolve()}/fibres_rulebased_1.0mm.nii.gz"
[[beat]]
{"" if recording else 'observed = "recording/activation_0.npy"'}
[[beat.stimulus]]
center = {site}
radius = 3.0
start = 0.0
duration = 2.0
amplitude = 0.5
{f'[resources]{chr(10)}memory_per_node = "{options.memory}"' if limited else ""}
""")
    return path


def tree_memory(root: int) -> int:
    """The resident bytes of a process and all its descendants."""
    try:
        pages = int(Path(f"/proc/{root}/statm").read_text().split()[1])
        lists = [path.read_text() for path in Path(f"/proc/{root}/task").glob("*/children")]
    except OSError:
        return 0
    return 4096 * pages + sum(tree_memory(int(child)) for child in " ".join(lists).split())


def run(options: argparse.Namespace, job: Path) -> Path:
    out = job.with_suffix("")
    shutil.rmtree(out, ignore_errors=True)
    start, peak = time.monotonic(), 0
    command = [options.adhex, "run", job, "--out", out, "--nodes", str(options.nodes)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            peak = max(peak, tree_memory(process.pid))
            time.sleep(0.2)
    assert process.returncode == 0, command
    result = json.loads((out / "result.json").read_text())
    print(f"{job.stem}: {time.monotonic() - start:.1f} s in all, peak {peak / 2**30:.2f} GiB")
    cell_steps = result["job"]["simulated_cells"] * result["job"]["steps"]
    cost = 1e9 * result["seconds"] * result["threads"] / cell_steps
    print(f"{job.stem}: {cost:.1f} ns of one core for a tissue cell-step")
    print(json.dumps(result), flush=True)
    return out


def relative_error(values: NDArray[np.float64], truth: NDArray[np.float64]) -> float:
    assert np.array_equal(np.isnan(values), np.isnan(truth))
    error, truth = np.nan_to_num(values - truth), np.nan_to_num(truth)
    return float(
        max(abs(error).max() / abs(truth).max(), np.linalg.norm(error) / np.linalg.norm(truth))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--adhex", default="build/bin/adhex")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--steps", type=int, default=4000)
    parser.add_argument("--memory", default="1850MiB", help="for each node")
    # It saves the runs that check the result; that gain was not measured. It is off because a time
    # counts only for a right result. Turn it on to repeat a timing. It has no journal entry.
    parser.add_argument("--no-checks", action="store_true")
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    site = write_scar(options.data, options.work)
    run(options, write_job(options, "recording", site, [8, 8, 8]))
    first = run(options, write_job(options, "gradient", site, [8, 8, 8]))
    if options.no_checks:
        return
    second = run(options, write_job(options, "other_blocks", site, [7, 5, 6]))
    for name in "activation_0.npy", "grad_sigma_l.npy", "grad_sigma_t.npy":
        error = relative_error(np.load(second / name), np.load(first / name))
        print(f"{name} with other blocks: {error:.1e}", flush=True)
        assert error <= 1e-12
    job = write_job(options, "verified", site, [8, 8, 8])
    subprocess.run([options.adhex, "verify", job, "--nodes", str(options.nodes)], check=True)


if __name__ == "__main__":
    main()
