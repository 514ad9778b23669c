"""A random job on a tiny grid, beside the same values for NumPy."""

from pathlib import Path

import numpy as np
from numpy_mesh import FIBRE, Fields, Mesh
from numpy_models import MODELS, Heart
from numpy_run import Simulation
from random_beats import RandomBeat
from random_files import Dice, Files
from random_stimuli import Keys


def random_grid(dice: Dice) -> tuple[Mesh, Keys]:
    """A solid, a sheet or a cable. The keys hold the mask itself."""
    thin = dice.pick(0, 0, 0, 1, 1, 2)
    while True:
        shape = dice.integers(2, (10, 20, 40)[thin], 3)
        shape[dice.permutation(3)[:thin]] = 1
        spacing = np.round(dice.uniform(0.15, 0.3, dice.pick(1, 3)), 2) * np.ones(3)
        origin = np.round(dice.uniform(-5, 5, 3), 1) * dice.maybe(0.5)
        periodic = (dice.random(3) < 0.6) & dice.maybe(0.4)
        mask = dice.random(shape) >= dice.pick(0, 0, 0.03, 0.1)
        mesh = Mesh(mask, spacing, origin, periodic)
        if mesh.live.sum() >= 20:
            keys = {"shape": shape, "spacing": spacing, "origin": origin, "periodic": periodic}
            return mesh, {key: value.tolist() for key, value in keys.items()} | {"mask": mask}


class Case:
    """Consecutive seeds take the models in turn, and every third is a fit."""

    # The parameters that are numbers, and are not differentiated.
    fixed: tuple[str, ...] = ()

    def __init__(self, seed: int, folder: Path) -> None:
        self.folder, self.dice = folder, Dice(np.random.PCG64(seed))
        self.mesh, grid = random_grid(self.dice)
        self.files = Files(folder, self.dice, self.mesh)
        grid["mask"] = self.files.field(grid["mask"].ravel().astype(np.uint8))
        name, self.fit = list(MODELS)[seed % len(MODELS)], seed % 3 == 2
        self.model = MODELS[name](self.mesh)
        self.heart = isinstance(self.model, Heart)
        self.job: Keys = {"kind": "gradient", "grid": grid, "model": {"name": name}, "tissue": {}}
        self.p = self.draw_parameters() | (self.draw_fibres() if self.heart else {})
        free = [name for name in self.model.typical if name not in self.fixed]
        self.job["differentiate"] = self.dice.some([*free, *["fibres"] * self.heart])
        self.simulation = self.draw_time()
        count = self.dice.pick(1, 1, 2, 3)
        beats = [RandomBeat(self.simulation, self.files, self.fit) for _ in range(count)]
        self.beats, self.job["beat"] = [b.values for b in beats], [b.keys for b in beats]
        if self.fit:
            self.job |= {"kind": "fit", "fit": self.draw_fit()}
        self.job = self.with_other_blocks()

    def draw_parameters(self) -> Fields:
        p = {}
        for name, typical in self.model.typical.items():
            varies = self.dice.maybe(0.4) and name not in self.fixed
            values = typical * self.dice.uniform(0.75, 1.25, self.mesh.size if varies else 1)
            given = self.files.field(self.files.junk_outside(values)) if varies else values[0]
            self.job[self.dice.pick("model", "tissue")][name] = given
            p[name] = values * np.ones(self.mesh.size)
        return p

    def draw_fibres(self) -> Fields:
        varies = self.dice.maybe(0.6)
        fibres = self.dice.normal(size=(self.mesh.size if varies else 1, 3))
        given = self.files.field(self.files.junk_outside(fibres)) if varies else fibres[0].tolist()
        self.job["tissue"]["fibres"] = given
        fibres = fibres / np.linalg.norm(fibres, axis=1)[:, None] * np.ones((self.mesh.size, 1))
        return dict(zip(FIBRE, fibres.T, strict=True))

    def draw_time(self) -> Simulation:
        # A fit's step must also be stable at its bounds.
        share = 0.2 if self.fit else self.dice.uniform(0.6, 0.98)
        dt = min(share * self.model.stable_step(self.p), 0.08)
        steps, stride = int(self.dice.integers(90, 220)), self.dice.pick(1, 1, 1, 2, 3, 7)
        self.job["time"] = {"dt": dt} | self.dice.pick({"steps": steps}, {"duration": dt * steps})
        if stride > 1:
            self.job["time"]["trace_interval"] = stride * dt
        threshold = self.dice.pick(0.5, 0.3)
        if self.heart:
            self.job["model"]["threshold"] = threshold
        return Simulation(self.model, dt, steps, stride, threshold)

    def draw_fit(self) -> Keys:
        names, dice = self.job["differentiate"], self.dice
        guesses = {name: self.p[name][self.mesh.live] for name in names if name != "fibres"}
        bounds = {
            name: [guess.min() * dice.pick(0.7, 0.98), guess.max() * dice.pick(1.3, 1.02)]
            for name, guess in guesses.items()
        }
        fit: Keys = {"parameters": names, "bounds": bounds, "iterations": dice.pick(1, 2, 4)}
        if dice.maybe(0.5):
            fit["regulariser"] = dice.pick("smoothness", "total_variation")
            fit |= {"smoothness": dice.pick(0, 0.01, 3), "fibre_smoothness": dice.pick(0, 0.2)}
        # Screening leaves out the times at a stimulus, which may be all of a tiny tissue's.
        fit["screen"] = all((~beat["sources"].any(0)).mean() > 0.8 for beat in self.beats)
        # A result lists the points that were held out, but not the receivers.
        if not any("observed_traces" in beat for beat in self.beats):
            fit["held_out"] = dice.pick(0, 0.3)
        return fit

    def with_other_blocks(self) -> Keys:
        most = self.dice.pick(1, 2, 3, 3)  # With few blocks, beats run side by side.
        blocks = [int(self.dice.integers(min(side, most))) + 1 for side in self.mesh.shape]
        round_steps = self.dice.pick(1, 2, 3, *[4, 7] * self.heart)
        return self.job | {
            "grid": self.job["grid"] | {"blocks": blocks},
            "time": self.job["time"] | {"round_steps": round_steps},
        }
