"""An xarray keeps the label by which it was selected, such as "premature (S2)" or "rat_NV_03".
That is no unit. The control drops the label."""

import adhex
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
wrong = []
with folder(), adhex.Cluster(threads=1) as cluster:
    truth = cluster.run(job)
    ecg = xr.DataArray(truth.signals(), {"lead": ["A", "B"]}, ["lead", "sample"])
    times = xr.DataArray(truth.activation()[..., 0], dims=["x", "y"])
    for key, values, label in [
        ("observed_signals", ecg, "rat_NV_03"),
        ("observed_signals", ecg, "after UV"),
        ("observed_signals", ecg, "ventricle (V)"),
        ("observed", times, "premature (S2)"),
        ("observed", times, "patient 4 (F)"),
    ]:
        picked = values.expand_dims(trial=["other", label]).sel(trial=label, drop=CONTROL)
        try:
            loss = cluster.run(job.replace(kind="gradient", beat=[paced | {key: picked}])).loss
            if loss > 1e-12:
                wrong.append(f"{label}: a loss of {loss:.3g} for 0")
        except adhex.BadInputError:
            wrong.append(f"{label}: refused")
verdict(not wrong, "; ".join(wrong))
