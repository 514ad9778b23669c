"""An ECG in mV has a title that gives the stimulator's setting, in volts. The recording must be
refused, and be right as printed. The control words it "Stimulus amplitude in V"."""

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
    ecg = pd.DataFrame(cluster.run(job).signals().T, columns=["A", "B"]).to_csv(index=False)
    for words in "Stimulus voltage", "Stimulus amplitudes", "Pacing amplitude":
        path = root / f"{words}.csv"
        path.write_text(f"# {'Stimulus amplitude' if CONTROL else words} in V: 2.5\n{ecg}")
        given = job.replace(kind="gradient", beat=[paced | {"observed_signals": path}])
        if (loss := cluster.run(as_printed(given)).loss) > 1e-12:
            wrong.append(f"{words}: a loss of {loss:.3g} for 0")
verdict(not wrong, "; ".join(wrong))
