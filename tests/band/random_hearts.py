"""Seeded jobs that are large enough for tiles to wake and freeze, and hard on the rule for that."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
Keys = dict[str, Any]
T = TypeVar("T")


@dataclass(frozen=True)
class Cell:
    """What suits a cell model."""

    spacing: tuple[float, float]
    longest_step: float
    stiffness: float
    amplitude: float
    speed: float  # Of a front, in mm/ms for a diffusivity of 1 mm^2/ms.
    ranges: dict[str, tuple[float, float]]


CELLS = {
    "mitchell-schaeffer": Cell(
        (0.08, 0.35),
        0.06,
        6.2,
        0.5,
        0.94,
        {
            "tau_in": (0.15, 0.5),
            "tau_out": (5, 12),
            "tau_open": (60, 200),
            "tau_close": (50, 300),
            "v_gate": (0.08, 0.2),
            "gate_width": (0.01, 0.08),
            "threshold": (0.3, 0.7),
        },
    ),
    "aliev-panfilov": Cell(
        (0.15, 0.7),
        0.2,
        2.0,
        0.5,
        0.39,
        {
            "k": (6, 12),
            "a": (0.08, 0.2),
            "epsilon": (0.001, 0.01),
            "mu_1": (0.1, 0.3),
            "mu_2": (0.2, 0.4),
            "time_scale": (8, 16),
            "threshold": (0.3, 0.7),
        },
    ),
    "ten-tusscher": Cell(
        (0.07, 0.25),
        0.02,
        22,
        36,
        2.0,
        {"g_na": (7, 22), "g_k1": (2.7, 8), "g_to": (0, 0.4), "k_o": (4, 7), "threshold": (-40, 0)},
    ),
}


class Heart:
    """A job of about `cells` cells, with its arrays in `folder`."""

    def __init__(
        self, seed: int, model: str, cells: int, folder: Path, quadrature: str = "gauss"
    ) -> None:
        self.quadrature = quadrature
        self.random = np.random.default_rng(seed)
        self.folder = folder
        self.cell = CELLS[model]
        self.shape = self._shape(cells)
        self.spacing = self._between(*self.cell.spacing) * np.ones(3)
        if self._chance(0.3):
            self.spacing *= self.random.uniform(0.7, 1.4, 3)
        self.place = np.moveaxis(np.indices(self.shape), 0, -1) * self.spacing
        self.mask = self._mask()
        tissue = self._tissue()
        self.dt = self._step()
        cells_per_step = self.cell.speed * self.diffusivity**0.5 * self.dt / self.spacing.mean()
        self.steps = min(int(self._between(80, 400) / cells_per_step), 4000)
        self.job: Keys = {
            "kind": "forward",
            "grid": self._grid() | {"quadrature": quadrature},
            "time": {"dt": self.dt, "steps": self.steps, "round_steps": self._pick(1, 2, 3, 4, 8)},
            "model": {"name": model} | self._constants(),
            "tissue": tissue,
            "beat": [{"stimulus": self._stimuli()}],
        }

    def scored(self, times: Array) -> Keys:
        """The gradient job, with recordings that lie near these times or far from them."""
        few = np.zeros(self.shape, bool)
        few.flat[self.random.choice(np.flatnonzero(~np.isnan(times)), 8)] = True
        weights = self._pick(1 + 0 * few, self._smooth() ** 8, few)
        noise = self.random.normal(size=self.shape)
        recorded = times * self._pick(1, 1, 1.1) + noise * self._pick(0.003, 0.1, 0.1, 1, 5)
        table = np.column_stack([self.place[few] + 0.1 * self.spacing, recorded[few]])
        score = self._pick(
            {"cotangent": self._saved("cotangent", noise * weights)},
            {"observed": self._saved("electrodes", table), "offset": self._pick(0, "fit")},
            *3 * [{"observed": self._saved("map", recorded), "weights": self._saved("w", weights)}],
        )
        if "weights" in score:
            score = score | {"offset": self._pick(0, 0, "fit")}
        return self.job | {"kind": "gradient", "beat": [self.job["beat"][0] | score]}

    def _pick(self, *choices: T) -> T:
        return choices[self.random.integers(len(choices))]

    def _chance(self, share: float) -> bool:
        return bool(self.random.random() < share)

    def _between(self, least: float, most: float) -> float:
        return float(np.exp(self.random.uniform(np.log(least), np.log(most))))

    def _saved(self, name: str, values: Any) -> str:
        np.save(self.folder / f"{name}.npy", np.asarray(values, dtype=float))
        return f"{name}.npy"

    def _shape(self, cells: int) -> tuple[int, ...]:
        """A sheet, a wall or a bar, which is long enough to sleep at its far end."""
        length = int(self._between(150, 330))
        thinnest = self._pick(1, 1, 3, int((cells / length) ** 0.5))
        sides = [thinnest, max(cells // thinnest // length, 2), length]
        return tuple(map(int, self.random.permutation(sides)))

    def _smooth(self) -> Array:
        """A field from 0 to 1 that varies over tens of cells."""
        cell = self.place / self.spacing
        waves = sum(
            np.cos(cell @ self.random.normal(0, 0.06, 3) + 7 * self.random.random())
            for _ in range(4)
        )
        return np.asarray((waves - np.min(waves)) / np.ptp(waves))

    def _mask(self) -> NDArray[np.bool_]:
        holes = self.random.random(self.shape) < 0.02
        channels = np.abs(self._smooth() - 0.5) > 0.3
        whole = np.zeros(self.shape, bool)
        return ~self._pick(whole, whole, holes, channels, self._smooth() > 0.8)

    def _tissue(self) -> Keys:
        along = self._between(0.1, 0.5) * (1 - 0.4 * self._smooth())
        if self._chance(0.5):
            along /= np.where(self._smooth() > 0.65, self._pick(5, 20, 60, 200, 1e4), 1)
        if self._chance(0.2):
            along *= self.random.uniform(0.5, 1, self.shape)
        across = along * self._between(self._pick(0.1, 0.1, 0.01), 1) * (1 - 0.2 * self._smooth())
        fibres = np.stack([self._smooth() - 0.5 for _ in range(3)], -1) * self._pick(0, 2, 9)
        self.diffusivity = along.max() / 1.4
        if self._chance(0.1):
            along, across = across, along
        self.trace = (along + 2 * across).max() / 1.4
        return {
            "sigma_l": self._saved("sigma_l", along),
            "sigma_t": self._saved("sigma_t", across),
            "fibres": self._saved("fibres", fibres + self.random.normal(size=3)),
        }

    def _step(self) -> float:
        finest = min(h for h, count in zip(self.spacing, self.shape, strict=True) if count > 1)
        diffusivity = self.diffusivity if self.quadrature == "gauss" else self.trace
        stable = 2 / (4 * diffusivity / finest**2 + self.cell.stiffness)
        return float(min(stable, self.cell.longest_step) * self._pick(0.999, 0.9, 0.9, 0.5))

    def _grid(self) -> Keys:
        blocks = [int(self.random.integers(1, min(max(n // 16, 1), 3) + 1)) for n in self.shape]
        mask = self._saved("mask", self.mask)
        return {"shape": self.shape, "spacing": list(self.spacing), "blocks": blocks, "mask": mask}

    def _constants(self) -> Keys:
        if self._chance(0.5):
            return {}
        ranges = self.cell.ranges.items()
        return {key: self._pick(*ends, self.random.uniform(*ends)) for key, ends in ranges}

    def _stimuli(self) -> list[Keys]:
        """The first starts early, near an end. Others come ahead of its front, or behind it."""
        stimuli = []
        for number in range(self._pick(1, 1, 2, 4)):
            places = self.place[self.mask]
            ends = np.argsort(places[:, np.argmax(self.shape)])
            center = places[self.random.choice(ends if number else ends[: len(ends) // 5])]
            radius = max(
                self._between(1.6, 3) * self.diffusivity**0.5 * 2 / self.cell.speed,
                3 * max(self.spacing),
            )
            near = np.linalg.norm(self.place - center, axis=-1) < radius
            shape = self._pick(
                {"center": list(center), "radius": radius},
                {"lo": list(center - radius), "hi": list(center + radius)},
                {"region": self._saved(f"region_{number}", near)},
            )
            strength = self._pick(1, 1, 0.05, 2, -0.1) if number else 1
            start = (
                self.random.random()
                * self.steps
                * self.dt
                * (0.8 if number else self._pick(0, 0.1))
            )
            stimuli.append(
                shape | {"start": start, "duration": 2, "amplitude": self.cell.amplitude * strength}
            )
        return stimuli
