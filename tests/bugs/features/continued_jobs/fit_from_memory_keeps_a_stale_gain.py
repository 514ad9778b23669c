"""An array of microvolts in memory is fitted with a gain of 1000. The job that continues it states
the unit, so that gain is not for those values. In the control the fit reads them from a file."""

import adhex
import numpy as np
import xarray as xr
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
wrong = []
with folder() as root, adhex.Cluster(threads=1) as cluster:
    np.save(path := root / "ecg.npy", ecg := 1000 * cluster.run(job).signals())
    job = job.replace(fit=search | {"pinned": True})
    beat = paced | {"observed_signals": path if CONTROL else ecg}
    job = job.replace(fit={"continue_from": cluster.run(job.replace(kind="fit", beat=[beat]))})
    labelled = xr.DataArray(ecg, dims=["lead", "sample"], attrs={} if CONTROL else {"units": "uV"})
    for stated in labelled, f"{path}:unit=uV":
        beat = paced | {"observed_signals": stated}
        again = cluster.run(job.replace(kind="gradient", beat=[beat]))
        if again.loss > 1e-3:
            gain = again.info["beats"][0]["signal_gain"]
            wrong.append(f"a loss of {again.loss:.3g} for 0, with a gain of {gain:.4g}")
verdict(not wrong, "; ".join(wrong))
