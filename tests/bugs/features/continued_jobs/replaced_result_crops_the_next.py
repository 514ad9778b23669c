"""A prediction states no grid, and `replace` gives it the fit of a second, larger sheet.

It must be predicted on that sheet, as a job written afresh is, or be refused. The control starts
from a job that names no fit.
"""

import sys

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, sphere

PREDICTION = adhex.Job(
    {
        "kind": "forward",
        "time": {"dt": 0.04, "steps": 2000},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
        "beat": [{"stimulus": [sphere(3, 3)]}],
    }
)


def fitted(shape):
    job = PREDICTION.replace(grid={"shape": shape, "spacing": 0.25})
    times = cluster.run(job.replace(tissue={"sigma_l": 0.3})).activation(0)
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.35]}, "iterations": 3}
    return cluster.run(job.replace(kind="fit", beat=[{"observed": times}], fit=fit))


with adhex.Cluster(threads=1) as cluster:
    small, large = fitted([40, 36, 1]), fitted([60, 50, 1])
    wanted = cluster.run(PREDICTION.replace(fit={"continue_from": large})).activation(0)
    first = PREDICTION if CONTROL else PREDICTION.replace(fit={"continue_from": small})
    try:
        result = cluster.run(first.replace(fit={"continue_from": large}))
    except adhex.BadInputError as error:
        print(f"mirrors-1 holds: it is refused: {error}")
        sys.exit(0)
got = result.activation(0)
holds = np.array_equal(got, wanted)
print(
    f"mirrors-1 {'holds' if holds else 'FAILS'}: the map has the shape {got.shape} for "
    f"{wanted.shape}, and ends at {got.max():.1f} ms for {wanted.max():.1f}; "
    f"notes: {result.info['notes']}"
)
sys.exit(not holds)
