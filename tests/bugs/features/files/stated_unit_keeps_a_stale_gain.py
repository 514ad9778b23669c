"""An ECG in microvolts, with no unit, is fitted with a gain of 1000. The job that continues it
adds `:unit=uV`. That gain is not for those values. The control leaves the unit out."""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict

job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [24, 20, 1], "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 500, "trace_interval": 1},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15},
        "signals": {"positions": [[3, 3, 2], [5, 1, 2]], "names": ["A", "B"]},
        "beat": [paced := {"stimulus": [sphere(0, 0)]}],
    }
)
search = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.05]}, "iterations": 1}
with folder() as root, adhex.Cluster(threads=1) as cluster:
    np.save("ecg.npy", 1000 * cluster.run(job).signals())
    job = job.replace(fit=search | {"pinned": True})
    name = f"{root}/ecg.npy"
    fit = cluster.run(job.replace(kind="fit", beat=[paced | {"observed_signals": name}]))
    beat = paced | {"observed_signals": name if CONTROL else f"{name}:unit=uV"}
    again = cluster.run(job.replace(kind="gradient", beat=[beat], fit={"continue_from": fit}))
gain = again.info["beats"][0]["signal_gain"]
verdict(again.loss < 1e-3, f"a loss of {again.loss:.3g} for 0, with a gain of {gain:.4g}")
