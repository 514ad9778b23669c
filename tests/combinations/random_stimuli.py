"""Random stimuli: the keys of each, and what the manual says that it adds to the cells."""

from typing import Any

import numpy as np
from numpy_mesh import Array
from numpy_models import Heart
from numpy_run import Simulation
from numpy_shares import Between, lagrange, snapped
from random_files import Files

Keys = dict[str, Any]


class Stimuli:
    def __init__(self, simulation: Simulation, files: Files) -> None:
        self.files, self.dice, self.mesh = files, files.dice, files.mesh
        self.dt, self.steps = simulation.dt, simulation.steps
        self.heart = isinstance(simulation.model, Heart)
        self.between = Between(self.mesh, simulation.model.radius)

    def draw(self) -> tuple[Keys, Array]:
        """Its keys, and its value at each step and cell."""
        dice = self.dice
        near = self.mesh.position[dice.choice(np.flatnonzero(self.mesh.live))]
        small = not self.heart and dice.maybe(0.3)
        place, shares = dice.pick(self.sphere, self.box, self.region)(near, small)
        start = dice.pick(0, 3, 7) + dice.maybe(0.4) * dice.random()
        length = int(dice.integers(30, 70))
        shape = self.pulse if self.heart else dice.pick(self.pulse, self.ricker, self.wavelet)
        course, factors = shape(start, length)
        amplitude = dice.uniform(1, 1.5) / (length * self.dt if self.heart else 10)
        keys = place | course | {"start": start * self.dt, "amplitude": amplitude}
        return keys, amplitude * np.outer(factors, shares * self.mesh.live)

    def sphere(self, near: Array, small: bool) -> tuple[Keys, Array]:
        centre = near + self.dice.uniform(-0.1, 0.1, 3)
        radius = self.dice.uniform(0.145, 0.2) if small else self.dice.uniform(0.4, 1.2)
        if self.dice.maybe(0.25):  # Its surface passes through cells.
            centre, radius = near, (0.3 if small else 3) * self.dice.pick(*self.mesh.h)
        keys = {"center": centre.tolist(), "radius": radius}
        if not self.heart:
            return keys, self.between.sphere(centre, radius)
        distances = np.linalg.norm(self.mesh.position - centre, axis=1)
        return keys, distances <= radius + 1e-9 * self.mesh.h.min()

    def box(self, near: Array, small: bool) -> tuple[Keys, Array]:
        reach = self.dice.uniform(0, 0.2, (2, 3)) if small else self.dice.uniform(0.1, 1, (2, 3))
        if self.dice.maybe(0.25):  # Its faces pass through cells.
            reach = np.round(reach / self.mesh.h) * self.mesh.h
        keys = {"lo": (near - reach[0]).tolist(), "hi": (near + reach[1]).tolist()}
        lo, hi = map(self.between.place, keys.values())
        if not self.heart:
            return keys, self.between.box(lo, hi)
        return keys, ((self.mesh.index >= lo) & (self.mesh.index <= hi)).all(1)

    def region(self, near: Array, small: bool) -> tuple[Keys, Array]:
        covered = np.abs(self.mesh.position - near).sum(1) < (0.1 if small else 1)
        return {"region": self.files.field(covered.astype(np.uint8))}, covered

    def pulse(self, start: float, length: int) -> tuple[Keys, Array]:
        """`start` and `length` are in steps, here and below."""
        duration = self.dice.pick(length, length + self.dice.random(), length)
        if self.dice.maybe(0.05):
            duration = self.dice.uniform(0.05, 0.9)
        count = max(round(start + duration) - round(start), 1)
        factors = np.zeros(self.steps)
        factors[round(start) : round(start) + count] = duration / count
        return {"duration": duration * self.dt}, factors

    def ricker(self, start: float, length: int) -> tuple[Keys, Array]:
        period = (length - 0.5) / 3
        periods = (np.arange(self.steps) - start) / period
        square = (np.pi * (periods - 1.5)) ** 2
        on = (np.arange(self.steps) >= round(start)) & (periods <= 3)
        factors = (1 - 2 * square) * np.exp(-square) * on
        return {"frequency": 1 / (period * self.dt)}, factors

    def wavelet(self, start: float, length: int) -> tuple[Keys, Array]:
        values = self.dice.normal(size=length)
        interval = self.dice.pick(1, 0.5, 2, self.dice.uniform(0.6, 3))
        keys: Keys = {"wavelet": self.files.array(values)}
        if interval != 1:
            keys["wavelet_interval"] = interval * self.dt
        u = snapped((np.arange(self.steps) - start) / interval, 1e-6)
        places, shares = lagrange(u, self.between.radius)
        terms = shares * values[places % length] * ((places >= 0) & (places < length))
        return keys, terms.sum(1) * ((u > -1) & (u < length))
