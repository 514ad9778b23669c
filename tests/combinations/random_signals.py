"""A random job with leads, from positions and from lead fields."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy_mesh import Array
from numpy_run import Beat
from numpy_signals import Leads, point_lead_fields
from random_case import Case
from random_stimuli import Keys

CHEST = [f"V{i}" for i in range(1, 7)]
OTHER_TERMS = {"observed", "electrodes", "weights", "offset", "cotangent"}
OTHER_TERMS |= {"observed_traces", "trace_cotangent", "trace_weight", "gain"}


def twelve_leads(z: dict[str, Array]) -> list[Array]:
    ra, la, ll = z["RA"], z["LA"], z["LL"]
    limbs = [la - ra, ll - ra, ll - la, ra - (la + ll) / 2, la - (ra + ll) / 2, ll - (ra + la) / 2]
    return limbs + [z[name] - (ra + la + ll) / 3 for name in CHEST]


class CaseWithSignals(Case):
    """For the seed of a cardiac model."""

    fixed = ("chi", "cm")

    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(seed, folder)
        self.interval = self.simulation.stride * self.simulation.dt
        self.job["time"]["trace_interval"] = self.interval
        self.keys: Keys = {
            key: self.dice.uniform(0.1, 2)
            for key in ("electrode_radius", "sigma_bath", "voltage_scale")
            if self.dice.maybe(0.5)
        }
        self.job["signals"] = self.keys
        fields = np.array(self.draw_leads())
        self.simulation.leads = Leads(fields, self.keys.get("voltage_scale", 100))
        for beat, keys in zip(self.beats, self.job["beat"], strict=True):
            self.draw_term(beat, keys, len(fields))
        if self.fit:
            self.job["fit"].pop("held_out", None)  # A result does not list those leads.

    def draw_electrodes(self, count: int) -> Array:
        mesh, dice = self.mesh, self.dice
        points = 0 if (mesh.wraps & ~mesh.thin).any() else dice.pick(count, count, count // 2, 0)
        ways = dice.normal(size=(points, 3)) * dice.choice([0, 1, 100], (points, 1))
        positions = mesh.position[dice.choice(mesh.size, points, replace=False)] + ways
        given = dice.normal(size=(count - points, mesh.size))
        if points:
            self.keys["positions"] = dice.pick(positions.tolist(), self.files.array(positions))
        if len(given):
            self.keys["lead_fields"] = [self.files.field(self.files.junk_outside(z)) for z in given]
        radius, bath = self.keys.get("electrode_radius", 0.5), self.keys.get("sigma_bath", 0.7)
        return np.vstack([point_lead_fields(mesh, positions, radius, bath), given])

    def draw_leads(self) -> list[Array]:
        if self.dice.maybe(0.3):
            names = self.dice.permutation(["RA", "LA", "LL", "RL", *CHEST]).tolist()
            self.keys |= {"names": names, "leads": "12-lead"}
            return twelve_leads(dict(zip(names, self.draw_electrodes(10), strict=True)))
        electrodes = self.draw_electrodes(self.dice.pick(1, 3, 4, 19))
        z = {str(number + 1): field for number, field in enumerate(electrodes)}
        if len(z) == 1 or self.dice.maybe(0.4):
            return list(z.values())
        drawn = [self.draw_lead(z) for _ in range(self.dice.pick(1, 2, 5))]
        self.keys["leads"] = [keys for keys, _ in drawn]
        return [field for _, field in drawn]

    def draw_lead(self, z: dict[str, Array]) -> Any:
        a, b, c = self.dice.permutation(list(z))[:3].tolist()
        weighted = {a: 2, b: -0.5, c: 1}, 2 * z[a] - 0.5 * z[b] + z[c]
        return self.dice.pick((a, z[a]), ([a, b], z[a] - z[b]), weighted)

    def draw_term(self, beat: Beat, keys: Keys, leads: int) -> None:
        dice, samples = self.dice, -(-self.simulation.steps // self.simulation.stride)
        if dice.maybe(0.15):
            return
        if dice.maybe(0.5):
            for key in OTHER_TERMS:
                beat.pop(key, None)
                keys.pop(key, None)
        if not self.fit and dice.maybe(0.3):
            beat["signal_cotangent"] = dice.normal(size=(leads, samples))
            keys["signal_cotangent"] = self.files.array(beat["signal_cotangent"])
            return
        recorded = dice.normal(size=(leads, samples + dice.pick(-3, 0, 0, 5)))
        recorded[dice.random(recorded.shape) < dice.pick(0, 0.2)] = np.nan
        may_turn = recorded.shape[0] != recorded.shape[1]
        file = self.files.array(recorded.T if may_turn and dice.maybe(0.3) else recorded)
        choices = {
            "signal_gain": dice.pick("fit", -0.4, 2.5),
            "signal_weight": dice.pick(0.2, 30),
            "signal_smoothing": self.interval * dice.pick(0.5, 2, 3.7, 11, 1000),
        }
        chosen = {key: value for key, value in choices.items() if dice.maybe(0.6)}
        keys |= {"observed_signals": file} | chosen
        beat |= {"observed_signals": recorded, "signal_gain": "fit" if self.fit else 1}
        beat |= {"signal_weight": 1, "signal_smoothing": 0} | chosen
