"""One acoustic gradient in adhex and in Devito, in alternating runs, checked to be the same.

Both work in double. Devito keeps the whole forward wavefield, while adhex checkpoints and
recomputes. Devito's operators are compiled, its block sizes tuned and its memory touched before it
is timed. Processor time is for a busy machine, and for adhex includes reading and writing files.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

PROGRAM = os.environ.get("ADHEX_PROGRAM", str(Path(__file__).parents[1] / "build/bin/adhex"))
SPACING, DT = 0.5, 1.2e-4


class Problem:
    """A point source in the middle of a cube, and 256 receivers on a plane near it."""

    def __init__(self, side: int, steps: int) -> None:
        self.shape, self.steps = (side,) * 3, steps
        random = np.random.default_rng(0)
        self.speed = random.uniform(1450, 1550, self.shape)
        depth = np.abs(np.indices(self.shape) - (side - 1) / 2).max(axis=0) - (side / 2 - 16)
        self.damping = 4000 * (np.maximum(depth, 0) / 16) ** 2
        self.source = np.full(3, side // 2 * SPACING)
        self.receivers = self.source + random.uniform((-6, -6, 5), (6, 6, 5), (256, 3))
        phase = np.pi * (300 * DT * np.arange(steps) - 1.5)
        self.wavelet = (1 - 2 * phase**2) * np.exp(-(phase**2))
        self.observed = 1e-3 * random.standard_normal((256, steps))


class Devito:
    """The usual pair of operators. The adjoint is scaled so that it obeys the forward equation."""

    def __init__(self, problem: Problem, threads: int) -> None:
        import devito as dv

        self.dv, self.problem, self.threads = dv, problem, threads
        extent = tuple((n - 1) * SPACING for n in problem.shape)
        self.grid = grid = dv.Grid(problem.shape, extent, dtype=np.float64)
        a, b, self.sum = (dv.Function(name=n, grid=grid, space_order=8) for n in ("a", "b", "g"))
        a.data[:], b.data[:] = (problem.speed * DT) ** 2, 1 - problem.damping * DT
        u = dv.TimeFunction(
            name="u", grid=grid, time_order=2, space_order=8, save=problem.steps + 2
        )
        start = time.perf_counter()
        u.data[:2] = 0
        print(f"Devito's wavefield took {time.perf_counter() - start:.1f} s to allocate and clear")
        self.v = v = dv.TimeFunction(name="v", grid=grid, time_order=2, space_order=8)
        source = self.sparse("source", problem.source[None])
        source.data[1:-1, 0] = problem.wavelet
        self.traces = self.sparse("traces", problem.receivers)
        self.seeds = self.sparse("seeds", problem.receivers)

        def operator(*equations: Any) -> Any:
            return dv.Operator(list(equations), subs=grid.spacing_map)

        def laplace(f: Any) -> Any:
            # Devito rounds the weights that it derives itself to nine digits.
            line = [-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560]
            return sum(
                line[abs(i)] / SPACING**2 * f.subs(d, d + i * d.spacing)
                for d in grid.dimensions
                for i in range(-4, 5)
            )

        self.forward = operator(
            dv.Eq(u.forward, u + b * (u - u.backward) + a * laplace(u)),
            source.inject(u.forward, source * a),
            self.traces.interpolate(u),
        )
        self.reverse = operator(
            dv.Eq(v.backward, v + b * (v - v.forward) + a * laplace(v)),
            self.seeds.inject(v.backward, self.seeds * a),
            dv.Inc(self.sum, u * (v.backward - v - b * (v - v.forward))),
        )
        self.blocks: list[dict[str, int]] = [{}, {}]
        self.tune()

    def sparse(self, name: str, positions: Any) -> Any:
        keys = {"npoint": len(positions), "nt": self.problem.steps + 2}
        points = self.dv.SparseTimeFunction(name=name, grid=self.grid, **keys)
        points.coordinates.data[:] = positions
        return points

    def apply(self, which: int, last: int) -> float:
        """The seconds inside the operator, without those that Python takes to call it."""
        operator = (self.forward, self.reverse)[which]
        keys = {"time_m": 1, "time_M": last, "nthreads": self.threads}
        arguments = operator.arguments(**keys, **self.blocks[which])
        call = operator.cfunction
        start = time.perf_counter()
        call(*(arguments[p.name] for p in operator.parameters))
        return time.perf_counter() - start

    def tune(self) -> None:
        for which, operator in enumerate((self.forward, self.reverse)):
            names = sorted(p.name for p in operator.parameters if p.name.endswith("_size"))
            names = [name for name in names if "_blk" in name]
            tried = []
            for sizes in [(8, 8), (16, 16), (32, 8), (8, 32), (32, 32), (64, 16)] * 2:
                self.blocks[which] = {name: sizes[name[0] == "y"] for name in names}
                tried.append((self.apply(which, 6), self.blocks[which]))
            self.blocks[which] = min(tried, key=lambda entry: entry[0])[1]

    def gradient(self) -> tuple[float, float, Any]:
        problem = self.problem
        self.v.data[:], self.sum.data[:] = 0, 0
        start = time.process_time()
        seconds = self.apply(0, problem.steps)
        residual = self.traces.data[1:-1] - problem.observed.T
        self.seeds.data[1:-1] = residual / np.sum(problem.observed**2)
        seconds += self.apply(1, problem.steps)
        busy = time.process_time() - start
        return seconds, busy, 2 * np.array(self.sum.data) / (problem.speed**3 * DT**2)


def write_job(problem: Problem, folder: Path, blocks: list[int] | None, k: int) -> Path:
    for name in "speed", "damping", "receivers", "wavelet", "observed":
        np.save(folder / f"{name}.npy", getattr(problem, name))
    pulse = {"center": list(problem.source), "radius": 0.1, "wavelet": "wavelet.npy"}
    beat = {"receivers": "receivers.npy", "observed": "observed.npy"}
    job = {
        "kind": "gradient",
        "grid": {"spacing": SPACING} | ({"blocks": blocks} if blocks else {}),
        "time": {"dt": DT, "steps": problem.steps, "round_steps": k},
        "model": {"name": "acoustic", "speed": "speed.npy", "damping": "damping.npy"},
        "beat": [beat | {"stimulus": [pulse | {"amplitude": 1.0}]}],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def run_adhex(job: Path, threads: int) -> tuple[float, float, Any]:
    start = sum(os.times()[2:4])
    with tempfile.TemporaryDirectory() as out:
        command = [PROGRAM, "run", str(job), "--nodes", "1", "--threads", str(threads), "--json"]
        result = json.loads(subprocess.check_output([*command, "--out", out]))
        busy = sum(os.times()[2:4]) - start
        return result["seconds"], busy, np.load(Path(out, "grad_speed.npy"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--side", type=int, default=160)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--blocks", type=int, nargs=3, help="by default adhex chooses")
    parser.add_argument("--round-steps", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    os.environ |= {"DEVITO_LANGUAGE": "openmp", "DEVITO_LOGGING": "ERROR"}
    os.environ |= {"OMP_NUM_THREADS": str(options.threads)}
    problem = Problem(options.side, options.steps)
    devito = Devito(problem, options.threads)
    rows = []
    print("seconds of adhex and of Devito, then their processor seconds")
    with tempfile.TemporaryDirectory() as folder:
        job = write_job(problem, Path(folder), options.blocks, options.round_steps)
        for _ in range(options.repeats):
            ours, our_busy, found = run_adhex(job, options.threads)
            theirs, their_busy, expected = devito.gradient()
            rows.append((ours, theirs, our_busy, their_busy))
            error = np.abs(found - expected).max() / np.abs(expected).max()
            print(np.round(rows[-1], 3), f"gradients differ by {error:.1e}", flush=True)
            if not error < 1e-10:
                raise SystemExit("the gradients disagree")
    print("median", np.round(np.median(rows, axis=0), 3), "least", np.min(rows, axis=0).round(3))


if __name__ == "__main__":
    main()
