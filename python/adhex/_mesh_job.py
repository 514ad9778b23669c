"""A first job for a mesh: its beats, a guess of its tissue, and a spacing for its front."""

import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from scipy import spatial, stats

from . import _core
from ._errors import BadInputError
from ._result import Array

STIMULUS_RADIUS_MM = 3.0
_STIMULUS_MS = 2.0
_LEAST_AMPLITUDE = 0.5
# Half of this amplitude for each S/m starts a front at once, from the middle of a thick wall.
_AMPLITUDE_PER_SIGMA = 0.6
# The default model's front has this many m/s at 1 S/m, and goes with the root.
_SPEED = 0.8
# It is about 8% slow at this many mm for 1 S/m, which goes with the root too.
_SPACING = 1.25
_USUAL_SIGMA = 0.25
_SIGMA_LIMITS = (0.05, 0.7)
_ANISOTROPY = 3.0
_NEIGHBOURS = 5
_FEWEST_FOR_A_SLOPE = 20
_MOST_FOR_A_SLOPE = 1000


@dataclass(frozen=True)
class Beat:
    """`paced` has the places at which it starts, and `recorded` rows of x, y, z and time."""

    paced: Array
    recorded: Array | None = None

    def distances(self, places: Array) -> Array:
        return np.asarray(spatial.KDTree(self.paced).query(places)[0])


def read_electrodes(table: Path) -> Array:
    rows = np.array(_core.read_points(table))
    rows = rows[np.isfinite(rows).all(axis=1)]
    if len(rows) < _NEIGHBOURS:
        raise BadInputError(f"{table} has {len(rows)} electrodes with a time, which are too few")
    return np.asarray(rows)


def earliest_place(recorded: Array) -> Array:
    """The earliest electrode of the earliest neighbourhood, so a lone wrong time is passed over."""
    around = spatial.KDTree(recorded[:, :3]).query(recorded[:, :3], _NEIGHBOURS)[1]
    first = around[np.median(recorded[around, 3], axis=1).argmin()]
    return np.asarray(recorded[first[recorded[first, 3].argmin()], :3])


def guess_tissue(beats: list[Beat], *, has_fibres: bool) -> dict[str, float]:
    """From the rise of the recorded times with the distance from where they start."""
    sigmas = []
    for beat in beats:
        if beat.recorded is not None:
            some = beat.recorded[:: math.ceil(len(beat.recorded) / _MOST_FOR_A_SLOPE)]
            # On its way to the far side of a chamber, a front runs much farther than in a line.
            early = some[np.argsort(some[:, 3])[: max(len(some) // 2, _FEWEST_FOR_A_SLOPE)]]
            slope = stats.siegelslopes(early[:, 3], beat.distances(early[:, :3])).slope
            sigmas += [(_SPEED * slope) ** -2] if slope > 0 else []
    sigma = float(np.clip(np.median(sigmas or _USUAL_SIGMA), *_SIGMA_LIMITS))
    ratio = math.sqrt(_ANISOTROPY) if has_fibres else 1
    return {"sigma_l": round(min(sigma * ratio, 1.1), 3), "sigma_t": round(sigma / ratio, 3)}


def scale_bounds(*, has_fibres: bool) -> list[float]:
    """Detours make the guess low. With fibres, that along them has been raised already."""
    return [0.1, 3.0 if has_fibres else 5.0]


def stimulus_for(greatest_sigma: float) -> dict[str, float]:
    """Fast tissue drains a stimulus. One that fires late would make a fit bend that tissue."""
    amplitude = max(_AMPLITUDE_PER_SIGMA * greatest_sigma, _LEAST_AMPLITUDE)
    return {"duration": _STIMULUS_MS, "amplitude": round(amplitude, 2)}


def resolving_spacing(tissue: dict[str, float], thickness: float | None) -> float:
    """A wall that lies askew needs three cells across."""
    widest = min(_SPACING * math.sqrt(tissue["sigma_t"]), (thickness or math.inf) / 3)
    return float(f"{widest:.2g}")


def duration(beats: list[Beat], tissue: dict[str, float], nodes: Array) -> float:
    """With room for detours, and for slower tissue than the guess."""
    speed = _SPEED * math.sqrt(tissue["sigma_t"])
    crossings = [float(beat.distances(nodes).max()) / speed for beat in beats]
    spans = [
        float(np.ptp(np.quantile(beat.recorded[:, 3], [0.01, 0.99])))
        for beat in beats
        if beat.recorded is not None
    ]
    return 10.0 * math.ceil(1.5 * max(crossings + spans) / 10 + 1)


def as_toml(keys: dict[str, Any]) -> str:
    """Of plain values, tables and lists of tables, in that order."""

    def text(value: Any) -> str:
        if isinstance(value, dict):
            return "{ " + ", ".join(f"{key} = {text(item)}" for key, item in value.items()) + " }"
        if isinstance(value, list) and len(value) > 1 and isinstance(value[0], dict):
            return "[\n" + "".join(f"  {text(item)},\n" for item in value) + "]"
        if isinstance(value, list):
            return "[" + ", ".join(map(text, value)) + "]"
        return json.dumps(value)

    def table(heading: str, values: dict[str, Any]) -> str:
        return f"\n{heading}\n" + "".join(f"{k} = {text(v)}\n" for k, v in values.items())

    parts = []
    for key, value in keys.items():
        if isinstance(value, list) and isinstance(value[0], dict):
            parts += [table(f"[[{key}]]", item) for item in value]
        else:
            parts += [
                table(f"[{key}]", value) if isinstance(value, dict) else f"{key} = {text(value)}\n"
            ]
    return "".join(parts)
