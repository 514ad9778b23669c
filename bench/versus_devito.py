"""Times the peers' gradient in Devito and through `adhex run`, in alternating runs.

    pip install devito
    export GLIBC_TUNABLES=glibc.malloc.hugetlb=1 DEVITO_ARCH=gcc OMP_PROC_BIND=true
    taskset -c 0 python bench/versus_devito.py WORK_FOLDER --shape 128 128 64
    taskset -c 0-15 python bench/versus_devito.py WORK_FOLDER --shape 256 256 128 \
        --forms stencil element --nodes 1 4

Every program gets the cores that taskset gives this one. A figure is nanoseconds of one core for a
cell-step. Devito's leaves out compiling, tuning and first touches of memory. That of adhex is the
`seconds` of its result; the one in brackets is the whole command, with its files and processes.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from peer_job import write_peer_job

#: Read before OpenMP binds this thread to one of them.
CORES = sorted(os.sched_getaffinity(0))
TOLERANCE = 1e-11


@dataclass
class Run:
    seconds: float
    loss: float
    gradients: NDArray[np.float64]
    whole_seconds: float | None = None


class Devito:
    def __init__(self, form: str, shape: tuple[int, ...], steps: int) -> None:
        import devito
        import devito_gradient as peer
        import problem

        devito.configuration["language"] = "openmp"
        devito.configuration["log-level"] = "WARNING"
        self.name = f"Devito {form}"
        self.solver: Any = peer.Solver(problem.make_problem(shape, steps), form)
        for kernel in "advance", "recompute", "adjoint", "accumulate":
            getattr(self.solver, kernel).tune()
        self.solver.gradient()

    def run(self) -> Run:
        start = time.perf_counter()
        loss = self.solver.gradient()
        seconds = time.perf_counter() - start
        return Run(seconds, loss, np.array(self.solver.d_sigma.data).reshape(2, -1))


class Adhex:
    def __init__(self, program: str, nodes: int, job: Path) -> None:
        self.name = f"{program} x{nodes}"
        self.out = job.with_name("result")
        self.command = ["taskset", "-c", ",".join(map(str, CORES)), program, "run", str(job)]
        self.command += ["--out", str(self.out), "--nodes", str(nodes)]
        self.command += ["--threads", str(len(CORES) // nodes)]

    def run(self) -> Run:
        shutil.rmtree(self.out, ignore_errors=True)
        defaults = {name: value for name, value in os.environ.items() if name != "GLIBC_TUNABLES"}
        start = time.perf_counter()
        subprocess.run(self.command, check=True, capture_output=True, env=defaults)
        whole_seconds = time.perf_counter() - start
        result = json.loads((self.out / "result.json").read_text())
        gradients = [np.load(self.out / f"grad_sigma_{way}.npy").ravel() for way in "lt"]
        return Run(result["seconds"], result["loss"], np.array(gradients), whole_seconds)


def disagreement(run: Run, truth: Run) -> float:
    errors = abs(run.gradients - truth.gradients).max(axis=1) / abs(truth.gradients).max(axis=1)
    return float(np.max([*errors, abs(run.loss / truth.loss - 1)]))


def alternate(programs: list[Devito | Adhex], runs: int, scale: float) -> list[float]:
    """Prints every run, checks it against the first, and returns each program's median."""
    figures: list[list[float]] = [[] for _ in programs]
    truth = None
    for _ in range(runs):
        for program, so_far in zip(programs, figures, strict=False):
            run = program.run()
            truth = truth or run
            error = disagreement(run, truth)
            so_far.append(run.seconds * scale)
            whole = f" ({run.whole_seconds * scale:.1f})" if run.whole_seconds else ""
            print(f"{program.name}: {so_far[-1]:.1f}{whole}, off by {error:.0e}", flush=True)
            assert error <= TOLERANCE
    return [statistics.median(runs_of_one) for runs_of_one in figures]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[128, 128, 64])
    parser.add_argument("--steps", type=int, default=256)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--forms", nargs="+", choices=["stencil", "element"], default=["stencil"])
    parser.add_argument("--adhex", nargs="+", default=["build/bin/adhex"], help="builds to compare")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1])
    options = parser.parse_args()

    shape = tuple(options.shape)
    job = write_peer_job(options.work, shape, options.steps)
    programs: list[Devito | Adhex] = [Devito(form, shape, options.steps) for form in options.forms]
    programs += [Adhex(program, nodes, job) for program in options.adhex for nodes in options.nodes]
    scale = 1e9 * len(CORES) / (float(np.prod(shape)) * options.steps)
    medians = alternate(programs, options.runs, scale)
    best_peer = min(medians[: len(options.forms)])
    for program, median in zip(programs, medians, strict=False):
        print(f"median of {program.name}: {median:.1f}, {best_peer / median:.2f} times Devito")


if __name__ == "__main__":
    main()
