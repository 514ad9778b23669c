"""A fit of `scale` and `tau_close` is repeated as a gradient job, by `continue_from`.

The job's loss must be the fit's misfit. It is not if 0.4.0 made the fit, or if the job's `[fit]`
has only `continue_from`, as in predicting.md. The control states `repolarisation_weight`.
"""

import json
import subprocess

import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict
from cases.known.kit import ADHEX
from cases.operator.ops import old_program

OLD = old_program("829d7477")
BEAT = {"stimulus": [sphere(1, 1, pinned=True)]}
SHEET = {
    "kind": "forward",
    "grid": {"shape": [24, 20, 1], "spacing": 0.3},
    "time": {"duration": 400},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "beat": [BEAT | {"repolarisation": True}],
}
BOUNDS = {"scale": [0.1, 2], "tau_close": [50, 300]}
TABLE = {"parameters": list(BOUNDS), "bounds": BOUNDS, "iterations": 8}
RECORDED = {"observed": "times.npy", "observed_apd": "apd.npy"}
STATED = {"repolarisation_weight": 1} if CONTROL else {}
FIT = SHEET | {"kind": "fit", "beat": [BEAT | RECORDED | STATED], "fit": TABLE}


def run(program, job, out):
    (root / "job.json").write_text(json.dumps(job))
    words = [program, "run", "job.json", f"--out={out}", "--threads=1"]
    subprocess.run(words, capture_output=True, check=True)
    return json.loads((root / out / "result.json").read_text())


with folder() as root:
    run(ADHEX, SHEET | {"model": {"tau_close": 140}}, "truth")
    dice, times = np.random.default_rng(0), np.load("truth/activation_0.npy")
    np.save("times.npy", dice.normal(times, 1))
    np.save("apd.npy", dice.normal(np.load("truth/repolarisation_0.npy") - times, 2))
    seen, holds = [], True
    for name, program, table in ("old", OLD, TABLE), ("bare", ADHEX, {}):
        misfit = run(program, FIT, name)["misfit"]
        keys = {"kind": "gradient", "differentiate": ["tau_close"]}
        loss = run(ADHEX, FIT | keys | {"fit": table | {"continue_from": name}}, name + "2")["loss"]
        holds &= abs(loss / misfit - 1) < 0.05
        seen.append(f"{name}: the misfit is {misfit:.3f}, the loss {loss:.3f}")
verdict(holds, "; ".join(seen))
