"""Titles that give the true rate, and something else besides. Each must be read once it is
described as its refusal says. The control has only the rate."""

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
refused = []
with folder() as root, adhex.Cluster(threads=1) as cluster:
    table = pd.DataFrame(cluster.run(job).signals().T, columns=["A", "B"]).to_csv(index=False)
    for remark in [
        "16 bits per sample",
        "2 bytes/sample",
        "S1-S2 interval: 300 ms",
        "paced with 2 mA, 2 ms, interval 600 ms",
        "Original sample rate: 2000 Hz",
        "camera frame rate: 500 fps",
    ]:
        (root / "ecg.csv").write_text(f"# fs = 1000 Hz\n# {'ECG' if CONTROL else remark}\n{table}")
        try:
            given = job.replace(beat=[paced | {"observed_signals": root / "ecg.csv"}])
            (given if CONTROL else as_printed(given)).check()
        except adhex.BadInputError:
            refused.append(remark)
verdict(not refused, f"refused: {refused}")
