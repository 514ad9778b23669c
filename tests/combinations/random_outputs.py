"""A random job with snapshots, initial and final states, and repolarisation."""

from pathlib import Path

import numpy as np
from numpy_mesh import Array, Fields
from numpy_models import Heart
from numpy_run import Beat, Simulation
from random_case import Case
from random_signals import OTHER_TERMS
from random_stimuli import Keys

# With these, an action potential is over within a few hundred steps.
BRIEF = {"tau_close": 0.02, "tau_out": 0.25, "tau_open": 0.05, "epsilon": 150, "time_scale": 0.7}


class CaseWithOutputs(Case):
    """For the seed of a cardiac model."""

    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(seed, folder)
        assert isinstance(self.model, Heart)
        self.states = self.model.states
        self.end = self.simulation.dt * self.simulation.steps
        if self.dice.maybe(0.6):
            level = self.simulation.repolarisation_threshold = self.dice.uniform(0.05, 0.29)
            self.job["model"]["repolarisation_threshold"] = level
        for beat, keys in zip(self.beats, self.job["beat"], strict=True):
            beat["initial"] = list(np.outer(self.model.rest, np.ones(self.mesh.size)))
            draws = self.draw_repolarisation, self.draw_initial, self.draw_final, self.draw_frames
            for draw in draws:
                if self.dice.maybe(0.6):
                    draw(beat, keys)
        if self.fit:
            self.job["fit"].pop("held_out", None)  # A result does not list those durations.
        elif self.dice.maybe(0.7):
            others = self.dice.pick([], *[self.job["differentiate"]] * 3)
            self.job["differentiate"] = others + self.dice.some(
                [f"initial_{s}" for s in self.states]
            )

    def draw_parameters(self) -> Fields:
        usual = self.model.typical
        vars(self.model)["typical"] = {name: usual[name] * BRIEF.get(name, 1) for name in usual}
        return super().draw_parameters()

    def draw_time(self) -> Simulation:
        simulation = super().draw_time()
        simulation.steps = min(int(self.dice.uniform(10, 22) / simulation.dt), 900)
        self.job["time"].pop("duration", None)
        self.job["time"]["steps"] = simulation.steps
        return simulation

    def field(self, values: Array) -> str:
        return self.files.field(self.files.junk_outside(values))

    def draw_frames(self, beat: Beat, keys: Keys) -> None:
        if self.dice.maybe(0.5):
            interval = keys["snapshot_interval"] = self.end / self.dice.pick(0.7, 1, 3, 7.3)
            times = interval * np.arange(10)
            steps = np.round(times / self.simulation.dt)
            beat["snapshot_times"] = times[steps <= self.simulation.steps]
        else:
            # Some share a round, and some a step.
            close = self.dice.uniform(0, self.end / 2) + self.simulation.dt * np.arange(0, 4, 0.6)
            beat["snapshot_times"] = keys["snapshot_times"] = [
                *close,
                *self.dice.pick([], [self.end]),
            ]

    def draw_initial(self, beat: Beat, keys: Keys) -> None:
        keys["initial"] = {}
        for state in self.dice.some(list(self.states)):
            number = self.states.index(state)
            spread = (0, self.dice.pick(0.1, 0.6)) if number == 0 else (0, 0.2)
            values = abs(self.model.rest[number] - self.dice.uniform(*spread, self.mesh.size))
            if uniform := self.dice.maybe(0.3):
                values[:] = values[0]
            keys["initial"][state] = values[0] if uniform else self.field(values)
            beat["initial"][number] = np.where(self.mesh.live, values, self.model.rest[number])

    def draw_final(self, beat: Beat, keys: Keys) -> None:
        beat["final_state"] = True
        if self.fit or self.dice.maybe(0.3):
            keys["final_state"] = True
            return
        drawn = {
            s: self.dice.normal(size=self.mesh.size) for s in self.dice.some(list(self.states))
        }
        beat["final_cotangent"] = drawn
        keys["final_cotangent"] = {state: self.field(values) for state, values in drawn.items()}

    def draw_repolarisation(self, beat: Beat, keys: Keys) -> None:
        beat["repolarisation"] = True
        key = self.dice.pick(
            "repolarisation",
            *["observed_repolarisation", "observed_apd"] * 2,
            *["repolarisation_cotangent"] * (not self.fit),
        )
        if key == "repolarisation":
            keys[key] = True
            return
        for other in OTHER_TERMS if self.dice.maybe(0.3) else ():
            keys.pop(other, None)
            beat.pop(other, None)
        later = beat["later"] = {"is_apd": key == "observed_apd", "weight": 1}
        if key == "repolarisation_cotangent":
            later["cotangent"] = self.dice.normal(size=self.mesh.size)
            keys[key] = self.field(later["cotangent"])
            return
        if self.dice.maybe(0.6):
            later["weight"] = keys["repolarisation_weight"] = self.dice.pick(0.1, 4)
        if key == "observed_repolarisation" and "offset" not in keys:
            beat["offset"] = keys["offset"] = self.dice.pick(0, -0.7, "fit")
        keys[key] = self.dice.pick(self.draw_map, self.draw_electrodes)(beat, keys)

    def recorded(self, count: int) -> Array:
        times = self.dice.uniform(0, self.end, count)
        return np.where(self.dice.random(count) < self.dice.pick(0, 0.2), np.nan, times)

    def draw_map(self, beat: Beat, keys: Keys) -> str:
        weights = beat["weights"] if "weights" in keys else np.ones(self.mesh.size)
        if "weights" not in keys and self.dice.maybe(0.5):
            weights = self.dice.uniform(-0.3, 3, self.mesh.size).clip(0)
            keys["weights"] = self.field(weights)
        beat["later"] |= {"observed": self.recorded(self.mesh.size), "weights": weights}
        return self.field(beat["later"]["observed"])

    def draw_electrodes(self, beat: Beat, _keys: Keys) -> str:
        corners = self.mesh.position[self.dice.choice(self.mesh.elements[:, 0], 41)]
        points = corners + self.dice.uniform(0.02, 0.98, corners.shape) * self.mesh.h
        times, weights = self.recorded(len(points)), self.dice.uniform(0.1, 3, len(points))
        beat["later"] |= {"electrodes": points, "observed": times, "weights": weights}
        return self.files.array(np.column_stack([points, times, weights]))
