"""A job's ECGs and electrograms in NumPy, and their term of the loss."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy_mesh import Array, Fields, Mesh


def point_lead_fields(mesh: Mesh, positions: Array, radius: float, sigma_bath: float) -> Array:
    squares = ((mesh.position - positions[:, None]) ** 2).sum(-1)
    return 1 / (4 * np.pi * sigma_bath * np.sqrt(squares + radius**2))


@dataclass
class Leads:
    # A row for each lead, with its lead field.
    fields: Array
    voltage_scale: float

    def signals(self, mesh: Mesh, p: Fields, voltages: Array) -> Array:
        scale = -self.voltage_scale * p["chi"][0] * p["cm"][0]
        return scale * self.fields @ (mesh.stiffness(p) @ voltages.T)


def loss_on_signals(beat: dict[str, Any], signals: Array, interval: float) -> Any:
    if "signal_cotangent" in beat:
        return (beat["signal_cotangent"] * signals).sum()
    if "observed_signals" not in beat:
        return 0
    width = min(beat["observed_signals"].shape[1], signals.shape[1])
    recorded = beat["observed_signals"][:, :width]
    counts = ~np.isnan(recorded)
    apart = interval * abs(np.arange(width) - np.arange(width)[:, None])
    smoothing = beat["signal_smoothing"]
    triangle = (1 - apart / smoothing).clip(0) if smoothing else np.eye(width)
    s, o = ((np.where(counts, x, 0) @ triangle)[counts] for x in (signals[:, :width], recorded))
    gain = s @ o / (s @ s) if beat["signal_gain"] == "fit" else beat["signal_gain"]
    return beat["signal_weight"] * ((gain * s - o) ** 2).sum() / (o @ o) / 2
