"""An xarray lists electrodes. `name(column)` or `quantity(column)` heads its columns, and
`valid(n)` or `weight(n)` marks a bad one. That one must not count, or the array be refused.
The control has the headings as the axis's own labels."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth

HEADINGS = ["x", "y", "z", "lat"]


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0][..., 0]
        i, j = np.random.default_rng(0).integers(6, 15, (2, 20))
        good = np.arange(20) != 3
        rows = np.column_stack([0.25 * i, 0.25 * j, np.zeros(20), times[i, j] + 5 * ~good])
        for heads, flag, values in ("name", "valid", good), ("quantity", "weight", 1.0 * good):
            sides = {"column" if CONTROL else heads: ("column", HEADINGS), flag: ("n", values)}
            given = job({"electrodes": xr.DataArray(rows, sides, ["n", "column"])})
            yield compare(f"{flag}(n) with {heads}(column)", cluster, given, 0, not CONTROL)


main("flags_are_dropped_beside_side_headings", findings())
