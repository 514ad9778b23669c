"""A low-pass that the fit finds by itself still acts after the thinning, and bends the field.

Trigger: a uniform sheet's electrograms at 250 Hz behind 100 Hz, with no `signal_filter`.
Right: the fit does not both say "Converged" and trust false cells.
The control gives `low_pass = "fit"`.
"""

import adhex
import numpy as np
from cases.fronts import kit
from scipy.signal import butter, sosfiltfilt

dice = np.random.default_rng(2)
paced = kit.site(*dice.uniform(2, 13.5, 2).round(1).tolist())
places = np.linspace(1.5, 14, 4).tolist()
keys = kit.forward((32, 32, 1), [paced], 60)
keys["signals"] = {"positions": [[x, y, 0.5] for x in places for y in places]}
with kit.cluster() as cluster:
    rows = cluster.run(adhex.Job(keys | {"time": {"duration": 60, "trace_interval": 1}})).signals()
    strip = np.pad(rows, [(0, 0), (300, 300)], "edge")
    rows = sosfiltfilt(butter(4, 100, fs=1000, output="sos"), strip)[:, 300:-300]
    rows = dice.normal(rows, 0.01 * abs(rows).max())[:, ::4]
    beat = {"stimulus": [paced], "observed_signals": rows, "signal_offset": 0}
    if kit.CONTROL:
        beat["signal_filter"] = {"low_pass": "fit", "order": 4, "causal": False}
    keys |= {"kind": "fit", "fit": kit.FIT, "beat": [beat]}
    keys["time"]["trace_interval"] = 4
    keys["tissue"] = kit.isotropic(kit.SIGMA * dice.uniform(0.75, 1.3))
    result = cluster.run(adhex.Job(keys))
    wrong, words = kit.judge(result["sigma_l"], result["trust"], result.info["verdict"])
kit.end("fronts-4", wrong > 0.05, f"{words}; it took {result.info['beats'][0]['signal_filter']}")
