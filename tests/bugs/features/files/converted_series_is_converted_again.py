"""0.4.0's manual says that a Series's name is not read, so a program converts the column itself.
pandas keeps the name through arithmetic. The job must be right, or refused. The control passes the
bare values."""

import adhex
import pandas as pd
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
job = job.replace(signals={"leads": ["A"]})
with folder(), adhex.Cluster(threads=1) as cluster:
    table = pd.DataFrame({"A (uV)": 1000 * cluster.run(job).signals()[0]})
    in_mv = table["A (uV)"] / 1000
    beat = paced | {"observed_signals": in_mv.to_numpy() if CONTROL else in_mv}
    try:
        result = cluster.run(job.replace(kind="gradient", beat=[beat]))
    except adhex.BadInputError as error:
        verdict(not CONTROL, str(error))
verdict(result.loss < 1e-12, f"a loss of {result.loss:.3g} for 0; notes: {result.info['notes']}")
