"""A job's readouts and loss in NumPy."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy_mesh import Array, Fields
from numpy_models import Heart, Model
from numpy_shares import Between
from numpy_signals import Leads, loss_on_signals

# A beat's values by their keys in a cardiac job, with `sources` for each step and cell.
# `observed` has the times of a map, or of the `electrodes`.
Beat = dict[str, Any]


@dataclass
class Simulation:
    model: Model
    dt: float
    steps: int
    # Steps between two recorded values of a trace.
    stride: int
    threshold: float
    leads: Leads | None = None

    def readouts(self, p: Fields, beats: list[Beat]) -> Fields:
        """Activation times, traces and signals, by their names in a result."""
        step, found = self.model.stepper(p, self.dt), {}
        for number, beat in enumerate(beats):
            first, second = np.outer(self.model.rest, np.ones(self.model.mesh.size))
            history = [first]
            for source in beat["sources"]:
                first, second = step(first, second, source)
                history.append(first)
            if "receivers" in beat:
                found[f"traces_{number}"] = self.traces(np.array(history), beat["receivers"])
            if self.leads:
                sampled = np.array(history)[: -1 : self.stride]
                found[f"signals_{number}"] = self.leads.signals(self.model.mesh, p, sampled)
            if isinstance(self.model, Heart):
                found[f"activation_{number}"] = self.activation(np.array(history))
        return found

    def traces(self, history: Array, receivers: Array) -> Array:
        mesh, rest = self.model.mesh, self.model.rest[0]
        if isinstance(self.model, Heart):
            return mesh.trilinear(receivers) @ history[:-1].T
        return (
            rest + Between(mesh, self.model.radius).receivers(receivers) @ (history[:-1] - rest).T
        )

    def activation(self, history: Array) -> Array:
        crosses = (history[:-1].real < self.threshold) & (history[1:].real >= self.threshold)
        reached, n, cells = crosses.any(0), crosses.argmax(0), np.arange(history.shape[1])
        rise = np.where(reached, history[n + 1, cells] - history[n, cells], 1)
        times = self.dt * (n + (self.threshold - history[n, cells]) / rise)
        return np.where(reached, times, np.nan).reshape(self.model.mesh.shape)

    def loss(self, beats: list[Beat], found: Fields) -> Any:
        return sum(
            self.loss_on_traces(beat, found.get(f"traces_{number}"))
            + self.loss_on_times(beat, found.get(f"activation_{number}"))
            + loss_on_signals(beat, found.get(f"signals_{number}"), self.stride * self.dt)
            for number, beat in enumerate(beats)
        )

    def loss_on_traces(self, beat: Beat, traces: Array) -> Any:
        if "trace_cotangent" in beat:
            return (beat["trace_cotangent"] * traces).sum()
        if "observed_traces" not in beat:
            return 0
        width = min(beat["observed_traces"].shape[1], -(-self.steps // self.stride))
        recorded = beat["observed_traces"][:, :width]
        used = ~np.isnan(recorded)
        traces, recorded, gain = (
            traces[:, :: self.stride][:, :width][used],
            recorded[used],
            beat["gain"],
        )
        if gain == "fit":
            gain = traces @ recorded / (traces @ traces) if traces.real.any() else 1
        squares = ((gain * traces - recorded) ** 2).sum()
        return beat["trace_weight"] * squares / (recorded @ recorded) / 2

    def loss_on_times(self, beat: Beat, times: Array) -> Any:
        if not {"cotangent", "observed"} & set(beat):
            return 0
        mesh = self.model.mesh
        times = np.where(np.isnan(times), self.dt * self.steps, times).ravel()
        if "cotangent" in beat:
            return (beat["cotangent"] * times)[mesh.live].sum()
        used = ~np.isnan(beat["observed"])
        if "electrodes" in beat:
            times = mesh.trilinear(beat["electrodes"]) @ times
        else:
            used &= mesh.live
        errors, weights = (times - beat["observed"])[used], beat["weights"][used]
        offset = -np.average(errors, weights=weights) if beat["offset"] == "fit" else beat["offset"]
        return np.average((errors + offset) ** 2, weights=weights) / 2
