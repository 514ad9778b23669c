"""An optical recording is a MATLAB file with the maps `APD50` and `APD90`.

A job fits `tau_close` to "maps.mat:APD50", and gives no `repolarisation_threshold`. A table's
column of that name is refused, since it would be compared with 90% of repolarisation. The map must
be refused too, or give the true value. The control has the same values in a table.
"""

import json
from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.kit import BEAT, SHAPE, SHEET, SPACING, command, simulated
from scipy.io import savemat

with folder():
    noise = np.random.default_rng(0).normal(0, 2, SHAPE)
    early, late = (simulated(repolarisation_threshold=v).apd() + noise for v in (0.49, 0.1))
    savemat("maps.mat", {"APD50": early[..., 0], "APD90": late[..., 0]})
    rows = np.column_stack([SPACING * np.indices(SHAPE).reshape(3, -1).T, early.ravel()])
    np.savetxt("points.csv", rows, "%.3f", ",", header="x,y,z,APD50", comments="")
    beat = BEAT | {"observed_apd": "points.csv" if CONTROL else "maps.mat:APD50"}
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}}
    done = command(SHEET | {"kind": "fit", "beat": [beat], "fit": fit}, "fit")
    if done.returncode:
        verdict("repolarisation_threshold" in done.stderr, done.stderr.strip().splitlines()[-1])
    info = json.loads(Path("fit/result.json").read_text())
    value, trust = (np.median(np.load(f"fit/{name}.npy")) for name in ("tau_close", "trust"))
    verdict(
        abs(value - 150) < 3,
        f"tau_close is {value:.0f} ms for 150, with the trust {trust:.2f} and the notes "
        f"{info['notes']}. {info['verdict'][:60]}",
    )
