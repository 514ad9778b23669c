"""A uniform sheet with default cells and the automatic step has a few recorded points, which come
up to 30% late. The front crosses the fibres. The last point lies in a certain column of a tile.

The gradient must be within 1e-12 of the dense run's. In the control that point lies two cells
on."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, finish

SHIFT = 2 if CONTROL else 0


def sheet(shape, spacing, duration, across, center, points):
    observed = np.full(shape, np.nan)
    for x, y, time in points:
        observed[x, y] = time
    stimulus = {"center": center, "radius": 1.5, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": spacing},
        "time": {"duration": duration},
        "tissue": {"sigma_l": 0.4, "sigma_t": across, "fibres": [0, 1, 0]},
        "beat": [{"stimulus": [stimulus], "observed": observed}],
    }


many = [(0, 20, 8.4), (1, 21, 8.9), (1, 27, 11.9), (2, 28, 12.4), (4, 18, 7.9), (4, 22, 10.0)]
many += [(4, 31, 13.1), (8, 13, 7.8), (9, 14, 9.2), (10, 13, 9.9), (10, 20, 12.7), (11, 13, 11.1)]
many += [(11, 28, 16.4), (12, 19, 14.4), (14, 13, 14.9), (15, 24, 19.2), (16, 11, 17.2)]
many += [(19, 0, 20.5), (24 + SHIFT, 9, 28.0)]
few = [(0, 23, 0.92), (3, 17, 1.14), (6, 7, 6.73), (11, 10, 9.1), (13, 15, 11.13), (13, 20, 10.28)]
few += [(16, 21, 17.0), (18, 22, 21.38), (30 + SHIFT, 18, 46.75)]
jobs = [
    sheet((49, 32, 1), 0.2, 88, 0.058, [0.1, 0, 0], many),
    sheet((54, 24, 1), 0.25, 52, 0.048, [1.0134, 5.6966, 0], few) | {"differentiate": ["sigma_t"]},
]
seen = [against_dense(job) for job in jobs]
print(*(line for _, line in seen), sep="\n")
off, line = max(seen)
finish("exact-2", off <= 1e-12, line)
