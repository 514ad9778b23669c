"""Seeded gradient jobs whose front squeezes through a gap, or crawls in a scar, while it is wide
elsewhere. Most have little residual beyond that place, so that their gradient does not show it."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from random_hearts import Array, Keys

KINDS = "gap", "strand", "slow lane", "step", "round scar", "patchy scar"


class HiddenPath:
    def __init__(self, seed: int, folder: Path) -> None:
        self.random = np.random.default_rng([seed, 2])
        self.folder = folder
        self.kind = KINDS[seed % len(KINDS)]
        depth = self._pick(1, 5, 12, 12) if self.kind == "strand" else self._pick(1, 1, 1, 5)
        width = self._pick(48, 64, 128) if depth == 1 else 40
        shape = (int(self.random.uniform(120, 180)), width, depth)
        spacing = self.random.uniform(0.15, 0.3)
        mask, scale, self.beyond = self._tissue(shape)
        self.scar = np.broadcast_to((scale < 1) & (scale > 1e-6), shape)
        along = 0.3 * scale * (1 + 0.1 * self.random.random(shape))
        pulse = {"duration": 2, "amplitude": 0.5}
        plane = {"lo": [0, 0, 0], "hi": [2, 99, 99]}
        site = {"center": [0, 4 * spacing, 0], "radius": 2.5}
        dt = min(1.5 * spacing**2, 0.05)
        self.job: Keys = {
            "kind": "forward",
            "accept": ["all"],
            "grid": {
                "shape": shape,
                "spacing": spacing,
                "mask": self._saved("mask", mask),
                "blocks": self._pick([1, 1, 1], [3, 2, 1]),
            },
            "time": {"dt": dt, "steps": int(shape[0] * spacing * self._between(2.2, 3.5) / dt)},
            "tissue": {
                "sigma_l": self._saved("sigma_l", along),
                "sigma_t": self._saved("sigma_t", along / self._pick(1, self._between(1, 4))),
                "fibres": self._pick([1, 0, 0], [1, 0, 0], [2, 1, 0]),
            },
            "beat": [{"stimulus": [pulse | self._pick(plane, site)]}],
        }

    def bring_near_block(self, times_of: Callable[[Keys], Array]) -> None:
        """Scales the conductivities of the path until its front only just passes, or just fails."""
        fields = {name: np.load(self.folder / f"{name}.npy") for name in ("sigma_l", "sigma_t")}
        passes, fails = (0.7, 0.36 / fields["sigma_l"].max()) if self.scar.all() else (2, 0.01)

        def reach(factor: float) -> int:
            for name, values in fields.items():
                self._saved(name, values * np.where(self.scar, factor, 1))
            return int(np.isfinite(times_of(self.job)[self.past]).sum())

        for _ in range(self._pick(4, 8, 12, 20, 30)):
            middle = (passes * fails) ** 0.5
            passes, fails = (middle, fails) if reach(middle) else (passes, middle)
        reach(self._pick(passes, passes, passes, fails))

    def scored(self, maps: list[Array]) -> Keys:
        (times,) = maps
        pattern = self._pick(self.random.normal(size=times.shape), 1, times / 50)
        quiet = np.where(self.beyond, self._pick(0, 0, 0.01, 1), 1)
        recorded = times + self._between(0.3, 30) * pattern * quiet
        weights = np.where(self.beyond, self._pick(1, 1, 30, 1000), 1.0)
        if self.random.random() < 0.2:
            weights *= self.random.random(times.shape) < 0.01
        score = {"observed": self._saved("map", recorded), "weights": self._saved("w", weights)}
        arrays = self._pick(["sigma_l"], ["sigma_l", "sigma_t"])
        beat = self.job["beat"][0] | score
        return self.job | {"kind": "gradient", "beat": [beat], "differentiate": arrays}

    def _tissue(self, shape: tuple[int, ...]) -> tuple[Any, Any, Any]:
        """The mask, the conductivities' factor, and the cells beyond the hidden path."""
        x, y, z = np.indices(shape)
        lane, mouth = int(self.random.uniform(10, 32)), int(self.random.uniform(30, 80))
        wall = (y >= lane) & (y < lane + 2) & (x > 14)
        beyond = (y < lane) & (x > 14)
        self.past = beyond & (x > mouth + (12 if self.kind == "gap" else 4))
        if self.kind in ("gap", "strand"):
            end = mouth if self.kind == "gap" else shape[0] - 25
            thin = self._pick(2, 2, 3, 4, 6) + shape[2] // 3
            beside = beyond & (x < end) & ((y >= thin) | (z >= self._pick(thin, 9)))
            return ~(wall | beside), self._between(0.3, 1), beyond
        if self.kind == "slow lane":
            scale = np.where(beyond & (x > mouth), self._between(0.005, 0.2), 1)
            return x >= 0, np.where(wall, 1e-6, scale), beyond
        if self.kind == "step":  # A front that leaves a scar has much tissue to excite.
            scar = beyond & (x > mouth - self._pick(2, 4, 10)) & (x <= mouth)
            return ~wall, np.where(scar, self._between(0.01, 0.3), 1), beyond
        depth = self._between(8, 25) - np.hypot(x - mouth, y - lane)
        inside = np.clip(depth / self._pick(1, 4, 10), 0, 1)
        if self.kind == "patchy scar":
            inside *= self.random.random(shape)[x // 3, y // 3, z // 3] < 0.7
        return x >= 0, self._between(0.003, 0.4) ** inside, depth > 0

    def _pick(self, *choices: Any) -> Any:
        return choices[self.random.integers(len(choices))]

    def _between(self, least: float, most: float) -> float:
        return float(np.exp(self.random.uniform(np.log(least), np.log(most))))

    def _saved(self, name: str, values: Any) -> str:
        np.save(self.folder / f"{name}.npy", values)
        return f"{name}.npy"
