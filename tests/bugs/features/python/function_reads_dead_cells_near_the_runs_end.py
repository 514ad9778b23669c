"""Electrodes lie beside a dense scar, and the run ends 3 ms after the last living cell activates.
At the true field, the fit's function must give the fit's own misfit. In the control the run goes on
for 30 ms."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import read_living
from cases.clinic.kit import CONTROL, pace, sheet


def finding(cluster):
    tissue = sheet(41, 41, duration=100.0, dt=0.04)
    scale = np.where(tissue.within([16, 16, 0], 3), 0.001, 1)
    fields = np.stack([0.6 * scale, 0.4 * scale])
    tissue.keys["tissue"] = {"sigma_l": fields[0], "sigma_t": fields[1]}
    beat = {"stimulus": [pace(3, 3, 0, pinned=True)]}
    times = cluster.run(tissue.truth([beat])).activation()
    cells = np.column_stack([40 * np.random.default_rng(0).random((1500, 2)), np.zeros(1500)])
    read, _ = read_living(times, cells)
    beat["observed"] = np.column_stack([0.5 * cells, read])[np.isfinite(read)]
    tissue.keys["time"]["duration"] = round(np.nanmax(times)) + (30 if CONTROL else 3)
    job = tissue.fit([beat], {"scale": [0.3, 1.2]}, screen=False, smoothness=0, iterations=0)
    own = cluster.run(job).info["misfit"]
    value, _ = adhex.value_and_grad(job, cluster=cluster)(fields)
    return abs(value - own) < 1e-9, f"the function gives {value:.2g}, and the fit {own:.2g}"


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-7 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
