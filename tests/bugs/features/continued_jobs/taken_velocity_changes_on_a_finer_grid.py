"""A fit of both velocities finds 0.6 and 0.25 m/s on a grid of 0.4 mm. One of `velocity_l` alone
continues it at 0.2 mm, and so "keeps the earlier field fixed". It must then end as it does when
the job gives that `velocity_t`, as in the control."""

import adhex
import numpy as np
from cases.fits.common import main, noisy, pace, scored
from cases.lab.common import CONTROL

BOUNDS = {"velocity_l": [0.3, 0.8], "velocity_t": [0.15, 0.4]}


def sheet(stride, along, across):
    cells = 160 // stride + 1
    return adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": (cells, cells, 1), "spacing": 0.1 * stride},
            "time": {"duration": 90},
            "tissue": {"velocity_l": along, "velocity_t": across},
            "beat": [{"stimulus": [pace(2, 2, radius=2)]}],
        }
    )


def findings(cluster):
    times = cluster.run(sheet(1, 0.6, 0.25)).activation()

    def run(stride, names, across=0.3, **table):
        job = scored(sheet(stride, 0.5, across), [noisy(times[::stride, ::stride], 0.1)], "fit")
        table |= {"parameters": names, "bounds": {name: BOUNDS[name] for name in names}}
        return cluster.run(job.replace(fit=table | {"iterations": 20}))

    first = run(4, list(BOUNDS))
    found = float(np.median(first["velocity_t"]))
    again = run(2, ["velocity_l"], found if CONTROL else 0.3, continue_from=first)
    before, after = (float(np.median(result["velocity_l"])) for result in (first, again))
    yield (
        abs(after / 0.6 - 1) < 0.03,
        f"velocity_t {found:.3f} is held, and a true velocity_l of 0.6 goes from {before:.3f} "
        f"to {after:.3f}",
    )


main(findings)
