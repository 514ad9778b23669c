"""0.4.0 begins a fit of `velocity_l` in a wall, beside a given `velocity_t`. This release finishes
it from its archive, and then repeats the fit's own beat with `continue_from`. A velocity that was
not fitted must be "converted as in the fit", so the map must be the fit's. In the control 0.4.0
finishes the fit itself."""

import json
import subprocess

import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict
from cases.known.kit import ADHEX
from cases.operator.ops import old_program
from cases.outside.kit import evaluations, wait

OLD = old_program("829d7477")
BEAT = {"stimulus": [sphere(1, 1, pinned=True)]}
TISSUE = {"velocity_l": 0.6, "velocity_t": 0.33, "fibres": [1, 0.5, 0]}
TRUTH = {
    "kind": "forward",
    "grid": {"shape": [24, 24, 9], "spacing": 0.4},
    "time": {"duration": 60},
    "tissue": TISSUE,
    "beat": [BEAT],
}
TABLE = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.35, 0.7]}, "iterations": 15}
FIT = TRUTH | {
    "kind": "fit",
    "tissue": TISSUE | {"velocity_l": 0.5},
    "beat": [BEAT | {"observed": "truth/activation_0.npy"}],
    "fit": TABLE,
}


def start(program, job, out, *more):
    (root / f"{out}.json").write_text(json.dumps(job))
    words = [program, "run", f"{out}.json", f"--out={out}", "--threads=1", *more]
    return subprocess.Popen(words, stdout=subprocess.DEVNULL)


def run(program, job, out, *more):
    assert start(program, job, out, *more).wait() == 0
    return np.load(f"{out}/activation_0.npy")


with folder() as root:
    run(OLD, TRUTH, "truth")
    begun = start(OLD, FIT, "fit", "--archive=a")
    has_begun = wait(lambda: evaluations(root.glob("a/*/*")) >= 2)
    begun.terminate()
    assert begun.wait(60) == 1 and has_begun
    fitted = run(OLD if CONTROL else ADHEX, FIT, "fit", "--archive=a")
    rms = json.loads((root / "fit/result.json").read_text())["beats"][0]["rms"]
    again = run(ADHEX, FIT | {"kind": "forward", "fit": TABLE | {"continue_from": "fit"}}, "again")
off = abs(again - fitted).max()
verdict(off < 1e-3, f"the map is {off:.3g} ms off that of a fit whose residual was {rms:.3g} ms")
