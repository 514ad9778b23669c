"""Random beats: stimuli, receivers, and recordings or cotangents."""

import numpy as np
from numpy_mesh import Array
from numpy_run import Beat, Simulation
from random_files import Files
from random_stimuli import Keys, Stimuli


class RandomBeat:
    """`values` is the beat for NumPy, and `keys` the same beat for a job."""

    def __init__(self, simulation: Simulation, files: Files, fit: bool) -> None:
        self.simulation, self.files, self.dice, self.mesh = (
            simulation,
            files,
            files.dice,
            files.mesh,
        )
        stimuli = Stimuli(simulation, files)
        self.heart, self.fit = stimuli.heart, fit
        drawn = [stimuli.draw() for _ in range(self.dice.pick(1, 1, 2))]
        self.keys: Keys = {"stimulus": [keys for keys, _ in drawn]}
        each = [sources for _, sources in drawn]
        self.values: Beat = {"sources": sum(each), "each_stimulus": each}
        if times := self.heart and self.dice.maybe(0.8):
            self.dice.pick(self.add_map, self.add_electrodes, *[self.add_cotangent] * (not fit))()
        if not times or self.dice.maybe(0.3):
            self.add_receivers()
            self.dice.pick(self.add_recording, *[self.add_trace_cotangent] * (not fit))()

    def points(self, count: int) -> Array:
        """Inside elements, on cells, and for a heart also outside the tissue."""
        fractions = self.dice.uniform(0.02, 0.98, (count, 3))
        fractions[self.dice.random(count) < 0.2] = 0
        corners = self.mesh.position[self.dice.choice(self.mesh.elements[:, 0], count)]
        moved = self.heart and self.dice.maybe(0.4)
        return corners + fractions * self.mesh.h + moved * self.dice.uniform(-0.6, 0.6, (count, 3))

    def with_gaps(self, values: Array) -> Array:
        return np.where(self.dice.random(values.shape) < self.dice.pick(0, 0.2), np.nan, values)

    def add_times(self, count: int) -> Array:
        """Returns the times as a file holds them."""
        end = self.simulation.dt * self.simulation.steps
        times = self.with_gaps(self.dice.uniform(0, end, count))
        weights = self.dice.uniform(-0.3, 3, count).clip(0)
        self.keys["offset"] = self.dice.pick(0, -0.7, "fit")
        self.values |= {"observed": times, "weights": weights, "offset": self.keys["offset"]}
        return np.nan_to_num(times, nan=self.dice.pick(np.nan, -10000, -9999, np.inf))

    def add_map(self) -> None:
        times = self.add_times(self.mesh.size)
        for key, values in (("observed", times), ("weights", self.values["weights"])):
            self.keys[key] = self.files.field(self.files.junk_outside(values))

    def add_electrodes(self) -> None:
        points = self.values["electrodes"] = self.points(self.dice.pick(12, 40))
        times = self.add_times(len(points))
        table = np.column_stack([points, times, self.values["weights"]])
        self.keys["electrodes"] = self.files.array(table)

    def add_cotangent(self) -> None:
        values = self.values["cotangent"] = self.dice.normal(size=self.mesh.size)
        self.keys["cotangent"] = self.files.field(self.files.junk_outside(values))

    def add_receivers(self) -> None:
        points = self.values["receivers"] = self.points(self.dice.pick(1, 2, 6))
        self.keys["receivers"] = (
            self.files.array(points) if self.dice.maybe(0.5) else points.tolist()
        )

    def add_trace_cotangent(self) -> None:
        shape = len(self.values["receivers"]), self.simulation.steps
        values = self.values["trace_cotangent"] = self.dice.normal(size=shape)
        self.keys["trace_cotangent" if self.heart else "cotangent"] = self.files.array(values)

    def add_recording(self) -> None:
        steps, stride = self.simulation.steps, self.simulation.stride
        columns = steps // stride + (stride > 1) * self.dice.pick(-1, 0, 5)
        recorded = self.with_gaps(self.dice.random((len(self.values["receivers"]), columns)))
        file = self.files.array(recorded.T if self.dice.maybe(0.3) else recorded)
        self.keys["observed_traces" if self.heart else "observed"] = file
        if self.heart:
            self.keys["trace_weight"] = self.dice.pick(1, 0.2, 30)
        if self.dice.maybe(0.6):
            self.keys["gain"] = self.dice.pick("fit", 1, -0.4, 2.5)
        self.values |= {
            "observed_traces": recorded,
            "trace_weight": self.keys.get("trace_weight", 1),
            "gain": self.keys.get("gain", "fit" if self.fit else 1),
        }
