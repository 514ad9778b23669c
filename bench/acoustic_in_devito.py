"""An acoustic gradient in Devito: the usual pair of operators, with or without checkpoints."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

SPACING, DT = 0.5, 1.2e-4
CORES = os.sched_getaffinity(0)
# Devito rounds the weights that it derives itself to nine digits.
SECOND_DIFFERENCE = [-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560]


class Problem:
    """A point source in the middle, 256 receivers near it or `spread` all over the grid, and walls
    that absorb."""

    def __init__(self, shape: tuple[int, ...], steps: int, rough: bool, spread: bool) -> None:
        self.shape, self.steps = shape, steps
        self.axes = [axis for axis in range(3) if shape[axis] > 1]
        random = np.random.default_rng(0)
        self.speed = random.uniform(1450, 1550, shape)
        depth = np.zeros(shape)
        for axis in self.axes:
            place = np.indices(shape, sparse=True)[axis]
            depth = np.maximum(depth, 15.5 - np.minimum(place, shape[axis] - 1 - place))
        self.damping = 4000 * (depth / 16) ** 2 + (random.uniform(0, 1, shape) if rough else 0)
        self.source = np.array(shape) // 2 * SPACING
        around = random.uniform((-6, -6, 5), (6, 6, 5), (256, 3))
        if spread:
            around = random.uniform(-0.9, 0.9, (256, 3)) * self.source
        around = np.round(around / SPACING) * SPACING  # The two interpolate differently.
        self.receivers = self.source + around * (np.array(shape) > 1)
        phase = np.pi * (300 * DT * np.arange(steps) - 1.5)
        self.wavelet = (1 - 2 * phase**2) * np.exp(-(phase**2))
        self.observed = 1e-3 * random.standard_normal((256, steps))


def laplace(f: Any) -> Any:
    return sum(
        SECOND_DIFFERENCE[abs(i)] / SPACING**2 * f.subs(d, d + i * d.spacing)
        for d in f.grid.dimensions
        for i in range(-4, 5)
    )


class Devito:
    """The steps are cut into segments, each of which Devito counts from 1.

    As in adhex, the last one is kept from the first pass, and the others are computed twice. The
    adjoint is scaled so that it obeys the forward equation.
    """

    def __init__(self, problem: Problem, threads: int, whole: bool) -> None:
        import devito as dv

        self.dv, self.problem, self.threads = dv, problem, threads
        # OpenMP pins this thread to one core, and the pool's threads must not inherit that.
        self.pool = ThreadPoolExecutor(threads, "copy", os.sched_setaffinity, (0, CORES))
        # The least memory with one recomputation. A multiple of 3 keeps the buffers in turn.
        self.length = problem.steps if whole else 3 * round(np.sqrt(2 * problem.steps) / 3)
        self.starts = range(-(-problem.steps % self.length), problem.steps, self.length)
        shape = [problem.shape[axis] for axis in problem.axes]
        self.grid = dv.Grid(tuple(shape), tuple((n - 1) * SPACING for n in shape), dtype=np.float64)
        self.allocate()
        self.operators = self.make_operators()
        self.blocks: dict[str, dict[str, int]] = {}
        for name in self.operators:
            self.tune(name)

    def allocate(self) -> None:
        keys = {"grid": self.grid, "space_order": 8}
        self.a, self.b, self.sum = (self.dv.Function(name=name, **keys) for name in "abg")
        self.w, self.v = (self.dv.TimeFunction(name=name, time_order=2, **keys) for name in "wv")
        self.u = self.dv.TimeFunction(name="u", time_order=2, save=self.length + 2, **keys)
        start = time.perf_counter()
        tape = np.asarray(self.u.data_with_halo)
        self.checkpoints = np.ones((len(self.starts) - 1, 2, *tape.shape[1:]))
        size = (tape.nbytes + self.checkpoints.nbytes + 9 * tape[0].nbytes) / 1e9
        print(f"Devito takes {size:.1f} GB, and {time.perf_counter() - start:.1f} s to touch it")
        self.a.data[:] = np.squeeze(self.problem.speed * DT) ** 2
        self.b.data[:] = 1 - np.squeeze(self.problem.damping) * DT

    def sparse(self, name: str, positions: Any) -> Any:
        keys = {"npoint": len(positions), "nt": self.length + 2}
        points = self.dv.SparseTimeFunction(name=name, grid=self.grid, **keys)
        points.coordinates.data[:] = positions[:, self.problem.axes]
        return points

    def make_operators(self) -> dict[str, Any]:
        dv, a, b, u, v = self.dv, self.a, self.b, self.u, self.v
        self.source = self.sparse("source", self.problem.source[None])
        self.traces = self.sparse("traces", self.problem.receivers)
        self.seeds = self.sparse("seeds", self.problem.receivers)

        def forward(f: Any) -> list[Any]:
            step = dv.Eq(f.forward, f + b * (f - f.backward) + a * laplace(f))
            return [
                step,
                self.source.inject(f.forward, self.source * a),
                self.traces.interpolate(f),
            ]

        reverse = [
            dv.Eq(v.backward, v + b * (v - v.forward) + a * laplace(v)),
            self.seeds.inject(v.backward, self.seeds * a),
            dv.Inc(self.sum, u * (v.backward - v - b * (v - v.forward))),
        ]
        equations = {"advance": forward(self.w), "record": forward(u), "reverse": reverse}
        if len(self.starts) == 1:
            del equations["advance"]
        return {name: dv.Operator(e, subs=self.grid.spacing_map) for name, e in equations.items()}

    def apply(self, name: str, first: int, last: int) -> float:
        """The seconds inside the operator."""
        operator = self.operators[name]
        keys = {"time_m": first, "time_M": last, "nthreads": self.threads}
        arguments = operator.arguments(**keys, **self.blocks[name])
        call = operator.cfunction
        start = time.perf_counter()
        call(*(arguments[p.name] for p in operator.parameters))
        return time.perf_counter() - start

    def tune(self, name: str) -> None:
        keys = [p.name for p in self.operators[name].parameters]
        keys = [key for key in keys if key.endswith("_size") and "_blk" in key]
        tried = []
        for sizes in [(8, 8), (16, 16), (32, 8), (8, 32), (32, 32), (64, 16)] * 2:
            self.blocks[name] = {key: sizes[key[0] == "y"] for key in keys}
            tried.append((self.apply(name, 1, 3), self.blocks[name]))
        self.blocks[name] = min(tried, key=lambda entry: entry[0])[1]

    def copy(self, into: Any, values: Any) -> float:
        """The seconds to copy two time levels on all threads."""
        start = time.perf_counter()
        parts = (np.array_split(np.asarray(x), self.threads, axis=1) for x in (into, values))
        list(self.pool.map(np.copyto, *parts))
        return time.perf_counter() - start

    def segment(self, name: str, number: int, traces: Any = None, seeds: Any = None) -> float:
        """Runs an operator over one segment. The first may be short: it starts before step 0."""
        start = self.starts[number]
        steps = slice(max(start, 0), start + self.length)
        times = slice(steps.start - start + 1, self.length + 1)
        self.source.data[times, 0] = self.problem.wavelet[steps]
        if seeds is not None:
            self.seeds.data[times] = seeds[steps]
        seconds = self.apply(name, times.start, self.length)
        if traces is not None:
            traces[steps] = self.traces.data[times]
        return seconds

    def record(self, number: int, state: Any, traces: Any = None) -> float:
        first = max(-self.starts[number], 0)
        seconds = 0.0
        if number == 0:
            self.u.data[first : first + 2] = 0
        else:
            seconds = self.copy(self.u.data_with_halo[:2], state)
        return seconds + self.segment("record", number, traces)

    def gradient(self) -> tuple[float, Any]:
        problem, last = self.problem, len(self.starts) - 1
        self.w.data[:], self.v.data[:], self.sum.data[:] = 0, 0, 0
        state, traces = self.w.data_with_halo[:2], np.empty(problem.observed.T.shape)
        seconds = 0.0
        for number in range(last):
            seconds += self.copy(self.checkpoints[number], state) if number > 0 else 0
            seconds += self.segment("advance", number, traces)
        seconds += self.record(last, state, traces)
        seeds = (traces - problem.observed.T) / np.sum(problem.observed**2)
        for number in range(last, -1, -1):
            seconds += self.record(number, self.checkpoints[number]) if number < last else 0
            seconds += self.segment("reverse", number, seeds=seeds)
        total = np.array(self.sum.data).reshape(problem.shape)
        return seconds, 2 * total / (problem.speed**3 * DT**2)
