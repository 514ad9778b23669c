"""The gradient job that both peers run, and their command line.

One beat, a recorded map, smoothly varying conductivities, fibres that turn by
120 degrees along z, no mask, no periodic axis, float64.
"""

from __future__ import annotations

import argparse
import itertools
import os
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

Field = NDArray[np.float64]
Offset = tuple[int, ...]

#: The cores that this process may use (set them with taskset), read before OpenMP binds it.
CORES = len(os.sched_getaffinity(0))

SPACING = 0.125  # mm
DT = 0.025  # ms
CHI_CM = 140 * 0.01
TAU_IN, TAU_OUT, TAU_OPEN, TAU_CLOSE = 0.3, 6.0, 120.0, 150.0
V_GATE, GATE_WIDTH, THRESHOLD = 0.13, 0.05, 0.5
STIMULUS_AMPLITUDE = 0.5  # 1/ms
STIMULUS_STEPS = round(2.0 / DT)

CORNERS: list[Offset] = list(itertools.product((0, 1), repeat=3))
#: One of each opposite pair of the 26 neighbours.
OFFSETS: list[Offset] = [d for d in itertools.product((-1, 0, 1), repeat=3) if d > (0, 0, 0)]
#: The independent entries of a symmetric tensor.
COMPONENTS = [(0, 0), (1, 1), (2, 2), (0, 1), (0, 2), (1, 2)]


@dataclass(frozen=True)
class Problem:
    shape: tuple[int, ...]
    steps: int
    sigma_l: Field
    sigma_t: Field
    fibres: Field  # (nx, ny, nz, 3), unit length
    observed: Field  # ms, NaN where not recorded
    stimulus: list[Field]  # a cell is stimulated where all three axes' entries are 1

    @property
    def segment(self) -> int:
        """Steps between checkpoints: the divisor of `steps` nearest to its square root."""
        divisors = (s for s in range(1, self.steps + 1) if self.steps % s == 0)
        return min(divisors, key=lambda s: abs(s - self.steps**0.5))

    @property
    def weights(self) -> Field:
        """Each cell's share of the misfit; they sum to 1."""
        recorded = ~np.isnan(self.observed)
        return np.asarray(recorded / recorded.sum())

    @property
    def inverse_lengths(self) -> list[Field]:
        """Three vectors whose outer product is 1 / (lumped mass)."""
        return [np.r_[2.0, np.ones(n - 2), 2.0] / SPACING for n in self.shape]


def make_problem(shape: tuple[int, ...], steps: int) -> Problem:
    """Boxes of 12^3 cells, one every 32 cells, are paced, so that a short run has many fronts."""
    index = [np.arange(n) for n in shape]
    x, y, z = np.meshgrid(*(SPACING * i for i in index), indexing="ij", sparse=True)
    sigma_l = 0.28 + 0.07 * np.sin(0.9 * x + 0.3) * np.cos(0.7 * y) * np.cos(0.5 * z + 0.2)
    sigma_t = 0.07 + 0.015 * np.cos(0.6 * x) * np.sin(0.8 * y + 0.5) * np.cos(1.1 * z)

    helix = np.radians(120 * z / z.max() - 60)
    tilt = 0.2 * np.sin(0.4 * x + 0.3 * y)
    parts = np.cos(helix) * np.cos(tilt), np.sin(helix) * np.cos(tilt), np.sin(tilt)
    fibres = np.stack(np.broadcast_arrays(*parts), axis=-1)

    outside = [np.maximum(abs(i % 32 - 15.5) - 5.5, 0) * SPACING for i in index]
    dx, dy, dz = np.meshgrid(*outside, indexing="ij", sparse=True)
    observed = 1 + np.sqrt((dx / 0.4) ** 2 + (dy / 0.35) ** 2 + (dz / 0.25) ** 2)
    observed[::3, ::2, ::5] = np.nan
    stimulus = [(d == 0).astype(np.float64) for d in outside]
    return Problem(shape, steps, sigma_l, sigma_t, fibres, observed, stimulus)


def element_stiffness(a: Offset, b: Offset, component: tuple[int, int]) -> float:
    """d K_ab / d D_component for corners `a` and `b` of one element."""

    def integral(p: int, q: int) -> float:  # of dN_a/dx_p * dN_b/dx_q
        value = SPACING
        for axis in range(3):
            slope_a, slope_b = 2 * a[axis] - 1, 2 * b[axis] - 1
            if axis == p == q:
                value *= slope_a * slope_b
            elif axis in (p, q):
                value *= (slope_a if axis == p else slope_b) / 2
            else:
                value *= 1 / 3 if a[axis] == b[axis] else 1 / 6
        return value

    p, q = component
    return integral(p, q) if p == q else integral(p, q) + integral(q, p)


def stencil_terms(offset: Offset) -> list[tuple[Offset, int, float]]:
    """(a, c, k) such that K[cell, cell + offset] = sum of k * D_element[c][cell - a]."""
    terms = []
    for a in CORNERS:
        b = tuple(i + d for i, d in zip(a, offset, strict=False))
        if b in CORNERS:
            terms += [(a, c, element_stiffness(a, b, pq)) for c, pq in enumerate(COMPONENTS)]
    return [term for term in terms if term[2] != 0]


def argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--shape", type=int, nargs=3, default=[64, 64, 64], metavar="N")
    parser.add_argument("--steps", type=int, default=256)
    parser.add_argument("--runs", type=int, default=3, help="timed runs")
    parser.add_argument("--save", metavar="FILE.npz", help="write the loss, map and gradients")
    return parser


def measure(name: str, job: Callable[[], Any], problem: Problem, runs: int) -> Any:
    """Print the core time of `job` per cell-step, and return its last result."""
    cell_steps = problem.sigma_l.size * problem.steps
    times = []
    for _ in range(runs):
        start = time.perf_counter()
        result = job()
        times.append((time.perf_counter() - start) * 1e9 * CORES / cell_steps)
    print(
        f"{name}: {CORES} core(s), range {min(times):.1f}-{max(times):.1f}, "
        f"median {statistics.median(times):.1f} ns per cell-step",
        flush=True,
    )
    return result


def save(path: str, loss: float, activation: Field, grad_l: Field, grad_t: Field) -> None:
    np.savez(path, loss=loss, activation=activation, grad_sigma_l=grad_l, grad_sigma_t=grad_t)
