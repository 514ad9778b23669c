"""A fit's ECG is saved anew with another comment, and its map with the unit that it had anyway.
The values and places are the same, so the fit's gain and offset hold. In the control the comment is
kept, and the unit is left out."""

import adhex
import h5py
import numpy as np
import pandas as pd
from cases.bindings.kit import CONTROL, folder, sphere, verdict
from cases.files.probe import as_printed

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
    truth = cluster.run(job)
    table = pd.DataFrame(3 * truth.signals().T, columns=["A", "B"]).to_csv(index=False)
    (root / "old.csv").write_text(f"# exported on Monday\n{table}")
    (root / "new.csv").write_text(f"# exported on {'Monday' if CONTROL else 'Tuesday'}\n{table}\n")
    np.save("old.npy", times := truth.activation() + 1.5)
    with h5py.File("new.h5", "w") as file:
        file.create_dataset("lat", data=times).attrs.update({} if CONTROL else {"units": "ms"})
    job = job.replace(fit=search | {"pinned": True})
    for key, old, new in [
        ("observed_signals", "old.csv", "new.csv"),
        ("observed", "old.npy", "new.h5:lat"),
    ]:
        said = {"rate": 1000, "unit": "mV", "gain": 1} if key == "observed_signals" else {}
        first = job.replace(kind="fit", beat=[paced | {key: root / old}])
        fit = cluster.run(as_printed(first) if said else first)
        beat = paced | {key: {"data": f"{root}/{new}"} | said}
        again = cluster.run(job.replace(kind="gradient", beat=[beat], fit={"continue_from": fit}))
        if again.loss > 1e-9:
            wrong.append(f"{new}: a loss of {again.loss:.3g} for 0")
verdict(not wrong, "; ".join(wrong))
