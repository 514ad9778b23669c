"""Counts the trusted cells that are wrong, in seeded fits of each kind of recording.

Each kind has a planted patch, and is recorded over all of the tissue or a part. The seeds cover
sheets and slabs, with and without regions. Of the cells with a trust over 0.9 in fits that say
"Converged", at most 5% may be off by a factor of 1.4.
"""

import argparse
from dataclasses import dataclass
from typing import Any

import adhex
import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
SPACING, TRUSTED, WRONG, MOST_WRONG = 0.5, 0.9, 1.4, 0.05
GUESS = {"sigma_l": 0.6, "sigma_t": 0.4, "tau_close": 150.0}
BOUNDS = {"scale": [0.2, 2], "tau_close": [50, 250]}
# What each kind records, and what it fits.
KINDS = {
    "times": (["times"], ["scale"]),
    "traces": (["traces"], ["scale"]),
    "times+trace": (["times", "trace"], ["scale"]),
    "unipolar": (["unipolar"], ["scale"]),
    "bipolar": (["bipolar"], ["scale"]),
    "ecg": (["ecg"], ["scale"]),
    "times+ecg": (["times", "ecg"], ["scale"]),
    "durations": (["durations"], ["tau_close"]),
    "times+durations": (["times", "durations"], ["scale", "tau_close"]),
    "repolarisation": (["repolarisation"], ["scale"]),
}


@dataclass(frozen=True)
class Field:
    truth: Array
    fitted: Array
    trust: Array

    def counts(self) -> tuple[int, int]:
        """The trusted cells, and those of them that are wrong."""
        trusted = self.trust > TRUSTED
        wrong = abs(np.log(self.fitted / self.truth)) > np.log(WRONG)
        return int(trusted.sum()), int((trusted & wrong).sum())


def electrodes(kind: str, least: Array, most: Array, dice: np.random.Generator) -> dict[str, Any]:
    """The [signals] of a catheter 1 mm over that box, or of a body round it."""
    if kind == "ecg":
        ways = dice.normal(size=(9, 3))
        return {"positions": most / 2 + 60 * ways / np.linalg.norm(ways, axis=1, keepdims=True)}
    gap = dice.uniform(2.5, 4)
    xs, ys = (np.arange(least[axis] + 1.5, most[axis], gap) for axis in (0, 1))
    keys: dict[str, Any] = {"positions": [[x, y, most[2] + 1] for x in xs for y in ys]}
    if kind == "bipolar":
        keys["leads"] = [[str(n), str(n + 1)] for n in range(1, xs.size * ys.size) if n % ys.size]
    return keys


def fit(kind: str, seed: int, cluster: adhex.Cluster) -> tuple[str, list[Field]]:
    """The verdict, and the fitted fields."""
    (recorded, fitted), dice = KINDS[kind], np.random.default_rng(seed)
    shape = (int(dice.integers(50, 72)), int(dice.integers(32, 42)), 3 if seed % 5 == 4 else 1)
    places = SPACING * np.moveaxis(np.indices(shape), 0, -1)
    most = places[-1, -1, -1]
    least = most * [dice.uniform(0.5, 0.7) * (seed % 2), 0, 0]
    patch = np.linalg.norm(places - most * dice.uniform(0.3, 0.7, 3), axis=-1) < dice.uniform(3, 6)
    scale = np.where(patch & ("scale" in fitted), dice.uniform(0.3, 0.6), 1)
    truth = {name: GUESS[name] * scale for name in ("sigma_l", "sigma_t")}
    truth["tau_close"] = GUESS["tau_close"] * np.where(patch & ("tau_close" in fitted), 0.55, 1)
    cells = dice.choice(np.argwhere(places[..., 0] >= least[0]), dice.integers(80, 300), False)
    at = tuple(cells.T)

    site = {"center": [2, dice.uniform(2, most[1] - 2), 0], "radius": 2, "pinned": True}
    beat: dict[str, Any] = {"stimulus": [site | {"duration": 2, "amplitude": 0.5}]}
    repolarises = bool({"durations", "repolarisation"} & {*recorded})
    keys = {
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": SPACING},
        "time": {"duration": 480 if repolarises else 100},
    }
    for what in recorded:
        if what.startswith("trace"):
            beat["receivers"] = places[at][: 1 if what == "trace" else 30]
        elif what in ("unipolar", "bipolar", "ecg"):
            keys["signals"] = electrodes(what, least, most, dice)
            keys["time"] = {"duration": 100, "trace_interval": 1.0}
    if "receivers" in beat:
        keys["time"] = {"duration": 100, "dt": 0.04}
    asked = beat | {"repolarisation": repolarises}
    true = cluster.run(adhex.Job({"kind": "forward", **keys, "tissue": truth, "beat": [asked]}))

    def rows(values: Array, noise: float) -> Array:
        return np.column_stack([places[at], dice.normal(values[at], noise)])

    for what in recorded:
        if what == "times":
            beat["observed"] = rows(true.activation(), 0.3)
        elif what == "durations":
            beat |= {"observed_apd": rows(true.apd(), 3), "repolarisation_weight": 0.01}
        elif what == "repolarisation":
            beat["observed_repolarisation"] = rows(true.repolarisation(), 1)
        elif what.startswith("trace"):
            beat["observed_traces"] = dice.normal(true.traces(), 0.03)
        else:
            beat["observed_signals"] = dice.normal(true.signals(), 0.05 * true.signals().std())
    table = {"parameters": fitted, "bounds": {name: BOUNDS[name] for name in fitted}}
    table |= {"iterations": 100}  # type: ignore[dict-item]
    if seed % 3 == 2:
        i, j, _ = np.indices(shape) // dice.integers(6, 12)
        table["regions"] = 1 + 2 * (16 * i + j) + patch
    result = cluster.run(
        adhex.Job({"kind": "fit", **keys, "tissue": GUESS, "beat": [beat], "fit": table})
    )
    fields = []
    for name in fitted:
        output = "sigma_l" if name == "scale" else name
        trust = result[f"trust_{name}" if len(fitted) > 1 else "trust"]
        fields.append(Field(truth[output], result[output], trust))
    return result.info["verdict"], fields


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=list(KINDS), default=list(KINDS))
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 11], metavar=("FIRST", "LAST"))
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    with adhex.Cluster(nodes=1, threads=options.threads) as cluster:
        for kind in options.kinds:
            seeds = range(options.seeds[0], options.seeds[1] + 1)
            fits = [fit(kind, seed, cluster) for seed in seeds]
            converged = [fields for verdict, fields in fits if verdict.startswith("Converged")]
            counts = [field.counts() for fields in converged for field in fields]
            trusted, wrong = np.sum([(0, 0), *counts], axis=0)
            print(
                f"{kind}: {len(converged)} of {len(fits)} converged, {wrong} of {trusted} trusted "
                f"cells are wrong: {'holds' if wrong <= MOST_WRONG * trusted else 'FAILS'}",
                flush=True,
            )


if __name__ == "__main__":
    main()
