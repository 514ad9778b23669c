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
    repolarisation_threshold: float = 0.1

    def readouts(self, p: Fields, beats: list[Beat]) -> Fields:
        """All that the beats yield, by their names in a result."""
        step, found = self.model.stepper(p, self.dt), {}
        for number, beat in enumerate(beats):
            first, second = np.outer(self.model.rest, np.ones(self.model.mesh.size))
            if "initial" in beat:
                first, second = beat["initial"]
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
                found |= self.further_outputs(self.model, beat, number, np.array(history), second)
        return found

    def further_outputs(
        self, model: Heart, beat: Beat, number: int, history: Array, last_gate: Array
    ) -> Fields:
        frames = enumerate(beat.get("snapshot_times", []))
        found = {f"voltage_{number}_{k:04}": history[round(t / self.dt)] for k, t in frames}
        if beat.get("final_state"):
            for state, values in zip(model.states, (history[-1], last_gate), strict=True):
                found[f"final_{state}_{number}"] = values
        if beat.get("repolarisation"):
            found[f"repolarisation_{number}"] = self.repolarisation(history).ravel()
        mesh = model.mesh
        return {k: np.where(mesh.live, v, np.nan).reshape(mesh.shape) for k, v in found.items()}

    def traces(self, history: Array, receivers: Array) -> Array:
        mesh, rest = self.model.mesh, self.model.rest[0]
        if isinstance(self.model, Heart):
            return mesh.trilinear(receivers) @ history[:-1].T
        return (
            rest + Between(mesh, self.model.radius).receivers(receivers) @ (history[:-1] - rest).T
        )

    def rises(self, history: Array) -> Array:
        return (history[:-1].real < self.threshold) & (history[1:].real >= self.threshold)

    def activation(self, history: Array) -> Array:
        return self.first_time(history, self.rises(history), self.threshold)

    def repolarisation(self, history: Array) -> Array:
        level = self.repolarisation_threshold
        falls = (history[:-1].real >= level) & (history[1:].real < level)
        return self.first_time(history, falls & (self.rises(history).cumsum(0) > 0), level)

    def first_time(self, history: Array, crosses: Array, level: float) -> Array:
        reached, n, cells = crosses.any(0), crosses.argmax(0), np.arange(history.shape[1])
        rise = np.where(reached, history[n + 1, cells] - history[n, cells], 1)
        times = self.dt * (n + (level - history[n, cells]) / rise)
        return np.where(reached, times, np.nan).reshape(self.model.mesh.shape)

    def loss(self, beats: list[Beat], found: Fields) -> Any:
        return sum(
            self.loss_on_traces(beat, found.get(f"traces_{number}"))
            + self.loss_on_times(
                beat, found.get(f"activation_{number}"), found.get(f"repolarisation_{number}")
            )
            + self.loss_on_states(beat, found, number)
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

    def loss_on_states(self, beat: Beat, found: Fields, number: int) -> Any:
        return sum(
            (cotangent * found[f"final_{state}_{number}"].ravel())[self.model.mesh.live].sum()
            for state, cotangent in beat.get("final_cotangent", {}).items()
        )

    def loss_on_times(self, beat: Beat, times: Array, falls: Array) -> Any:
        """`beat["later"]` is to the repolarisation as the beat is to the activation."""
        if times is None:
            return 0
        rises, later = self.filled(times), beat.get("later", {})
        terms = [(beat, times, rises, 1)]
        if later:
            values = self.filled(falls) - rises * later["is_apd"]
            terms.append((later, falls, values, later["weight"]))
        loss, shifted, earliest = 0, [], None
        for term, crossings, values, weight in terms:
            if "cotangent" in term:
                loss += (term["cotangent"] * values)[self.model.mesh.live].sum()
            if "cotangent" in term or "observed" not in term:
                continue
            dead = np.isnan(crossings).ravel() & beat.get("is_fitted", False)
            errors, shares, lost, recorded = self.errors(term, values, dead)
            if term.get("is_apd"):
                loss += weight * shares @ errors**2 / 2
                continue
            if beat["offset"] == "fit":
                earliest = recorded[shares > 0].min() if earliest is None else earliest
                loss += weight * shares[lost] @ (errors[lost] + earliest) ** 2 / 2
                errors, shares = errors[~lost], shares[~lost]
            if len(errors):
                shifted.append((errors, weight * shares))
        if not shifted:
            return loss
        errors, shares = map(np.concatenate, zip(*shifted, strict=True))
        offset = -np.average(errors, weights=shares) if beat["offset"] == "fit" else beat["offset"]
        return loss + shares @ (errors + offset) ** 2 / 2

    def filled(self, times: Array) -> Array:
        return np.where(np.isnan(times), self.dt * self.steps, times).ravel()

    def errors(self, term: Beat, times: Array, dead: Array) -> tuple[Array, Array, Array, Array]:
        """Of the recorded times, with their shares of the weight, whether all their cells are
        `dead`, and those times. The other points read no dead cell."""
        used = ~np.isnan(term["observed"])
        if "electrodes" in term:
            rows = self.model.mesh.trilinear(term["electrodes"])
            living = rows * ~dead
            dead = living.sum(1) < 1e-9  # Rounding gives a point on a cell neighbours.
            rows = np.where(dead[:, None], rows, living)
            times = rows @ times / rows.sum(1)
        else:
            used &= self.model.mesh.live
        weights = term["weights"][used]
        return (
            (times - term["observed"])[used],
            weights / weights.sum(),
            dead[used],
            term["observed"][used],
        )
