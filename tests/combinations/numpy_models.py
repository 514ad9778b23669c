"""The models' equations in NumPy. They take complex parameters, for a complex step."""

import itertools
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import ClassVar

import numpy as np
from numpy_mesh import AXES, Array, Fields, Mesh

# From the two states and the source to the next states.
Step = Callable[[Array, Array, Array], tuple[Array, Array]]

TISSUE = {"sigma_l": 0.25, "sigma_t": 0.1, "chi": 140, "cm": 0.01}


class Model(ABC):
    typical: ClassVar[dict[str, float]]
    rest: ClassVar[tuple[float, float]] = (0, 0)
    # A stencil model's.
    radius = 0

    def __init__(self, mesh: Mesh) -> None:
        self.mesh = mesh

    @abstractmethod
    def stepper(self, p: Fields, dt: float) -> Step: ...

    @abstractmethod
    def stable_step(self, p: Fields) -> float: ...


class Heart(Model):
    states: ClassVar[tuple[str, str]] = ("v", "w")

    @abstractmethod
    def rates(self, p: Fields, v: Array, w: Array) -> tuple[Array, Array]: ...

    @abstractmethod
    def cell_stiffness(self, p: Fields) -> Array: ...

    def stepper(self, p: Fields, dt: float) -> Step:
        stiffness, mass = self.mesh.stiffness(p), np.where(self.mesh.live, self.mesh.mass, 1)

        def step(v: Array, w: Array, source: Array) -> tuple[Array, Array]:
            of_v, of_w = self.rates(p, v, w)
            return v + dt * (of_v + source - stiffness @ v / mass), w + dt * of_w

        return step

    def stable_step(self, p: Fields) -> float:
        scale = ~self.mesh.thin / self.mesh.h
        largest = np.linalg.eigvalsh(self.mesh.diffusivity(p) * np.outer(scale, scale)).max()
        return float(2 / (4 * largest + self.cell_stiffness(p)[self.mesh.live].max()))


class MitchellSchaeffer(Heart):
    typical = TISSUE | {
        "tau_in": 0.3,
        "tau_out": 6,
        "tau_open": 120,
        "tau_close": 150,
        "v_gate": 0.13,
        "gate_width": 0.05,
    }
    rest = (0, 1)
    states = ("v", "h")

    def rates(self, p: Fields, v: Array, w: Array) -> tuple[Array, Array]:
        x = (v - p["v_gate"]) / p["gate_width"] + 0.5
        x = np.where(x.real < 0, 0, np.where(x.real > 1, 1, x))
        s = x * x * (3 - 2 * x)
        current = w * v * (v - p["v_gate"]) * (1 - v) / p["tau_in"] - (1 - w) * v / p["tau_out"]
        return current, (1 - s) * (1 - w) / p["tau_open"] - s * w / p["tau_close"]

    def cell_stiffness(self, p: Fields) -> Array:
        return (1 - p["v_gate"]) / p["tau_in"]


class AlievPanfilov(Heart):
    typical = TISSUE | {
        "k": 8,
        "a": 0.15,
        "epsilon": 0.002,
        "mu_1": 0.2,
        "mu_2": 0.3,
        "time_scale": 2.5,
    }

    def rates(self, p: Fields, v: Array, w: Array) -> tuple[Array, Array]:
        k, a = p["k"], p["a"]
        recovery = (p["epsilon"] + p["mu_1"] * w / (v + p["mu_2"])) * (k * v * (1 + a - v) - w)
        return (k * v * (v - a) * (1 - v) - v * w) / p["time_scale"], recovery / p["time_scale"]

    def cell_stiffness(self, p: Fields) -> Array:
        return p["k"] * (1 - p["a"] + (1 + p["a"]) ** 2 / 4) / p["time_scale"]


class Acoustic(Model):
    typical: ClassVar = {"speed": 1500, "damping": 300}
    radius = 4

    def taps(self) -> list[tuple[Array, float]]:
        weights = [-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560]
        lines = itertools.product(np.flatnonzero(~self.mesh.thin), range(-4, 5))
        return [(n * AXES[axis], weights[abs(n)] / self.mesh.h[axis] ** 2) for axis, n in lines]

    def stepper(self, p: Fields, dt: float) -> Step:
        laplacian = self.mesh.stencil(self.taps())

        def step(pressure: Array, momentum: Array, source: Array) -> tuple[Array, Array]:
            momentum = (1 - p["damping"] * dt) * momentum + laplacian @ pressure + source
            return pressure + (p["speed"] * dt) ** 2 * momentum, momentum

        return step

    def stable_step(self, p: Fields) -> float:
        norm = sum(abs(weight) for _, weight in self.taps())
        steps = 4 / (p["damping"] + np.hypot(p["damping"], 2 * norm**0.5 * p["speed"]))
        return float(steps[self.mesh.live].min())


class Lopsided(Model):
    """The plug-in of tests/models/lopsided.hpp."""

    typical: ClassVar = {"rate": 1500, "decay": 100}
    rest = (0.25, 0.5)
    radius = 2
    taps: ClassVar = {
        (x, y, z): (4 + x + 0.5 * y * z - 0.25 * z) / 500
        for x, y, z in itertools.product(range(-2, 3), repeat=3)
    }

    def stepper(self, p: Fields, dt: float) -> Step:
        matrix, wall = self.mesh.stencil(self.taps.items()), self.rest[0]

        def step(u: Array, w: Array, source: Array) -> tuple[Array, Array]:
            stencil = matrix @ (u - wall) + wall * sum(self.taps.values())
            return (
                u + dt * p["rate"] * (np.tanh(stencil + w) * (1 + source) - u),
                w + dt * (p["rate"] * u * stencil / 8 - p["decay"] * w),
            )

        return step

    def stable_step(self, p: Fields) -> float:
        weights = np.reshape(list(self.taps.values()), (5, 5, 5))
        norm = np.abs(weights.sum(tuple(np.flatnonzero(self.mesh.thin)))).sum()
        return float(1 / (p["rate"][self.mesh.live].max() * (1 + norm)))


MODELS: dict[str, Callable[[Mesh], Model]] = {
    "mitchell-schaeffer": MitchellSchaeffer,
    "aliev-panfilov": AlievPanfilov,
    "acoustic": Acoustic,
    "lopsided": Lopsided,
}
