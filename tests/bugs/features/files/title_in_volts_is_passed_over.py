"""A title says that an ECG is in volts, after a word such as "Stimulated" or "High resolution". It
must be refused, and be right once described. The control has "Paced" for that word."""

import adhex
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
wrong = []
with folder() as root, adhex.Cluster(threads=1) as cluster:
    volts = pd.DataFrame(cluster.run(job).signals().T / 1000, columns=["A", "B"])
    for word in "High resolution", "Stimulated", "Post-stimulus":
        path = root / f"{word}.csv"
        path.write_text(f"# {'Paced' if CONTROL else word} ECG in V\n{volts.to_csv(index=False)}")
        given = job.replace(kind="gradient", beat=[paced | {"observed_signals": path}])
        if (loss := cluster.run(as_printed(given, unit="V")).loss) > 1e-12:
            wrong.append(f"{word}: a loss of {loss:.3g} for 0")
verdict(not wrong, "; ".join(wrong))
