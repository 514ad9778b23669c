"""Seeded gradient jobs whose recordings are their own maps, but for a small residual."""

from pathlib import Path
from typing import Any

import numpy as np
from random_hearts import Array, Heart, Keys

MODELS = 2 * ["mitchell-schaeffer", "aliev-panfilov"] + ["ten-tusscher"]


class NearFit:
    """Even seeds have a random heart. Odd ones have plain tissue, which its fronts cross."""

    def __init__(self, seed: int, cells: int, folder: Path) -> None:
        self.random = np.random.default_rng([seed, 1])
        self.folder = folder
        if seed % 2:
            self.job = self._plain(cells)
        else:
            model = MODELS[seed % len(MODELS)]
            fewer = 6 if model == "ten-tusscher" else 1
            quadrature = self._pick("gauss", "gauss", "nodal")
            self.job = Heart(seed, model, cells // fewer, folder, quadrature).job
        stimuli = self.job["beat"][0]["stimulus"]
        weaker = [one | {"amplitude": one["amplitude"] * 0.99} for one in stimuli]
        others = self._pick([], [], [], [], [stimuli], [weaker], [weaker, stimuli[:1]])
        self.job["beat"] += [{"stimulus": other} for other in others]

    def scored(self, maps: list[Array]) -> Keys:
        """The gradient job, given each beat's times."""
        size = float(np.exp(self.random.uniform(np.log(0.03), np.log(3))))
        score = self._pick(*3 * [self._map], self._weighted_map, self._electrodes, self._cotangent)
        residual = size * self._pattern(maps[0].shape)
        beats = []
        for number, (beat, times) in enumerate(zip(self.job["beat"], maps, strict=True)):
            beats.append(beat | score(number, times, residual))
            # The next beat's gradient may nearly cancel this one's.
            residual = self._pick(-residual, size * self._pattern(times.shape))
        both = ["sigma_l", "sigma_t"]
        arrays = self._pick(both, both, [*both, "fibres"], ["sigma_l"], ["sigma_t", "chi"])
        return self.job | {"kind": "gradient", "beat": beats, "differentiate": arrays}

    def _pick(self, *choices: Any) -> Any:
        return choices[self.random.integers(len(choices))]

    def _saved(self, name: str, values: Array) -> str:
        np.save(self.folder / f"{name}.npy", values)
        return f"{name}.npy"

    def _plain(self, cells: int) -> Keys:
        spacing = self._pick(0.125, 0.25, 0.25)
        length = int(self.random.uniform(120, 260))
        depth = self._pick(1, 1, int((cells / length) ** 0.5))
        shape = [length, max(cells // length // depth // self._pick(1, 1, 4), 2), depth]
        along = self.random.uniform(0.2, 0.35) * self.random.uniform(self._pick(1, 0.7), 1, shape)
        dt = min(spacing**2 * 1.6, 0.06) * self._pick(1, 1, 0.5)
        far = spacing * (np.array(shape) - 1)
        sites = [far * self.random.random(3) * [reach, 1, 1] for reach in (0.2, 1, 1)]
        pulse = {"duration": 2, "amplitude": 0.5}
        stimuli = [pulse | {"center": list(at), "radius": 2} for at in sites[: self._pick(1, 1, 3)]]
        fibres = [1, self.random.uniform(0.2, 1), 0]
        if self.random.random() < 0.25:  # Cells across a plane front may all round alike.
            stimuli, fibres = [pulse | {"lo": [0, 0, 0], "hi": [2, *far[1:]]}], [1, 0, 0]
        return {
            "kind": "forward",
            "grid": {"shape": shape, "spacing": spacing, "blocks": [self._pick(1, 3), 1, 1]},
            "time": {"dt": dt, "steps": int(far[0] * self.random.uniform(1.5, 3) / dt)},
            "tissue": {
                "sigma_l": self._saved("sigma_l", along),
                "sigma_t": self._saved("sigma_t", along / self.random.uniform(1.5, 5)),
                "fibres": fibres,
            },
            "beat": [{"stimulus": stimuli}],
        }

    def _wave(self, shape: tuple[int, ...], radians_a_cell: float) -> Array:
        phase = np.tensordot(self.random.normal(0, radians_a_cell, 3), np.indices(shape), 1)
        return np.asarray(np.cos(phase + 7 * self.random.random()))

    def _pattern(self, shape: tuple[int, ...]) -> Array:
        """It has an RMS near 1. An optimiser leaves a noise without its long waves."""
        noise = self.random.normal(size=shape)
        left_over = (noise - np.roll(noise, self._pick(1, 10), int(np.argmax(shape)))) / 2**0.5
        alternating = (-1.0) ** np.indices(shape).sum(0)
        waves = [2**0.5 * self._wave(shape, radians) for radians in (0.02, 0.3)]
        return np.asarray(self._pick(noise, noise, noise, left_over, alternating, *waves))

    def _map(self, number: int, times: Array, residual: Array) -> Keys:
        """Where no front came there is no recording, or one that raises the loss."""
        unreached = self._pick(np.nan, np.nan, np.nan, 1.1 * np.nanmax(times))
        recorded = np.where(np.isnan(times), unreached, times + residual)
        offset = self._pick(0, 0, "fit")
        return {"observed": self._saved(f"map_{number}", recorded), "offset": offset}

    def _weighted_map(self, number: int, times: Array, residual: Array) -> Keys:
        weights = np.exp(self._pick(1, 8) * self._wave(times.shape, 0.04))
        return self._map(number, times, residual) | {"weights": self._saved(f"w_{number}", weights)}

    def _electrodes(self, number: int, times: Array, residual: Array) -> Keys:
        reached = np.argwhere(~np.isnan(times))
        cells = reached[self.random.integers(len(reached), size=self._pick(1, 8, 250))]
        cells = np.repeat(cells, self._pick(1, 1, 20), axis=0)
        recorded = times[tuple(cells.T)] + self.random.choice(residual.ravel(), len(cells))
        table = np.column_stack([cells * np.array(self.job["grid"]["spacing"]), recorded])
        offset = self._pick(0, "fit") if len(np.unique(cells, axis=0)) > 1 else 0
        return {"observed": self._saved(f"electrodes_{number}", table), "offset": offset}

    def _cotangent(self, number: int, times: Array, residual: Array) -> Keys:
        return {"cotangent": self._saved(f"cotangent_{number}", residual * ~np.isnan(times))}
