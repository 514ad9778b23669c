"""One acoustic gradient in adhex and in Devito, in alternating runs, checked to be the same.

All work in double. Devito runs twice: with checkpoints, in about the memory that adhex takes, and
with the whole forward wavefield. Its operators are compiled, its block sizes tuned and its memory
touched before it is timed, and the time that Python takes to call it is left out. adhex's time is
the job's, from loading its inputs to storing its result.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from acoustic_in_devito import DT, SPACING, Devito, Problem

PROGRAM = os.environ.get("ADHEX_PROGRAM", str(Path(__file__).parents[1] / "build/bin/adhex"))


def write_job(problem: Problem, folder: Path, blocks: list[int] | None, k: int | None) -> Path:
    for name in "speed", "damping", "receivers", "wavelet", "observed":
        np.save(folder / f"{name}.npy", getattr(problem, name))
    pulse = {"center": list(problem.source), "radius": 0.1, "wavelet": "wavelet.npy"}
    beat = {"receivers": "receivers.npy", "observed": "observed.npy"}
    job = {
        "kind": "gradient",
        "accept": ["coarse-step"],
        "grid": {"spacing": SPACING} | ({"blocks": blocks} if blocks else {}),
        "time": {"dt": DT, "steps": problem.steps} | ({"round_steps": k} if k else {}),
        "model": {"name": "acoustic", "speed": "speed.npy", "damping": "damping.npy"},
        "beat": [beat | {"stimulus": [pulse | {"amplitude": 1.0}]}],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def run_adhex(job: Path, threads: int) -> tuple[Any, Any]:
    with tempfile.TemporaryDirectory() as out:
        command = [PROGRAM, "run", str(job), "--nodes", "1", "--threads", str(threads), "--json"]
        done = subprocess.run([*command, "--out", out], capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(done.stdout + done.stderr)
        return json.loads(done.stdout), np.load(Path(out, "grad_speed.npy"))


def peak_of_children() -> float:
    """In GB. A child starts with its parent's peak, so this is called before Devito allocates."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024 / 1e9


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--shape", "--side", type=int, nargs="+", default=[160], help="1 or 3 sides"
    )
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--rough", action="store_true", help="no two planes have one damping")
    parser.add_argument("--spread", action="store_true", help="receivers all over the grid")
    parser.add_argument("--blocks", type=int, nargs=3, help="by default adhex chooses")
    parser.add_argument("--round-steps", type=int, help="likewise")
    parser.add_argument("--repeats", type=int, default=5)
    return parser.parse_args()


def main() -> None:
    options = parse()
    os.environ |= {"DEVITO_LANGUAGE": "openmp", "DEVITO_LOGGING": "ERROR"}
    os.environ |= {"OMP_NUM_THREADS": str(options.threads)}
    shape = tuple(np.broadcast_to(options.shape, 3).tolist())
    problem = Problem(shape, options.steps, options.rough, options.spread)
    rows = []
    with tempfile.TemporaryDirectory() as folder:
        job = write_job(problem, Path(folder), options.blocks, options.round_steps)
        share = run_adhex(job, options.threads)[0]["computed_share"]
        print(
            f"adhex takes {peak_of_children():.1f} GB, and computes {share:.0%} of the cell-steps"
        )
        peers = [Devito(problem, options.threads, whole) for whole in (False, True)]
        print("seconds of adhex, of Devito with checkpoints, and of Devito with the wavefield")
        for _ in range(options.repeats):
            ours, found = run_adhex(job, options.threads)
            theirs, gradients = zip(*(peer.gradient() for peer in peers), strict=True)
            rows.append((ours["seconds"], *theirs))
            error = max(np.abs(found - other).max() for other in gradients) / np.abs(found).max()
            print(np.round(rows[-1], 2), f"gradients differ by {error:.1e}", flush=True)
            if not error < 1e-10:
                sys.exit("the gradients disagree")
    print("median", np.round(np.median(rows, axis=0), 2))


if __name__ == "__main__":
    main()
