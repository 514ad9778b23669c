"""A recording is a DataFrame whose columns are named by the receivers' positions or channels.
After `Result.save`, its job.json gives the same digest. The control names the columns by words."""

import sys

import adhex
import pandas as pd
from cases.files.probe import Run, main, with_beat


def findings():
    job = {
        "kind": "forward",
        "grid": {"shape": [40, 36, 1], "spacing": 0.5},
        "time": {"dt": 5e-5, "steps": 200},
        "model": {"name": "acoustic", "speed": 1500.0},
        "beat": [
            {
                "receivers": [[x, 5, 0] for x in (8.5, 10.5, 12.5)],
                "stimulus": [
                    {"center": [5, 5, 0], "radius": 0.1, "frequency": 300, "amplitude": 1}
                ],
            }
        ],
    }
    with adhex.Cluster(threads=2) as cluster:
        traces = cluster.run(job).traces().T
        job |= {"kind": "gradient", "time": job["time"] | {"trace_interval": 5e-5}}
        for what, names in ("positions", [8.5, 10.5, 12.5]), ("channels", [1, 2, 3]):
            columns = ["near", "middle", "far"] if "control" in sys.argv[1:] else names
            result = cluster.run(with_beat(job, observed=pd.DataFrame(traces, columns=columns)))
            result.save(what)
            again = Run(f"{what}/job.json")
            seen = (
                f"exit {again.code}, ...{again.error.partition('.csv): ')[2][:60]}"
                if again.code
                else f"a loss of {again.summary['loss']:.3g} for {result.loss:.3g}"
            )
            yield again.summary.get("digest") == result.digest, f"columns named by {what}: {seen}"


main("saved_job_is_another_job", findings())
