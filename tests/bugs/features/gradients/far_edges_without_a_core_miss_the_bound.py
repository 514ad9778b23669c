"""A front crosses the fibres of a uniform sheet, whose recording comes 20 to 30% late. The job has
a smooth source, as a fitted site is, or a looser tolerance. So it has no core.

Its map and gradient must be within their bound of the dense run's. The first job has the automatic
step, and the others one just under the limit. In the control the conductivities' ratio is 2."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, dense, finish, run


def sheet(length, across, x, time, source):
    stimulus = {"center": [x, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [length, 32, 1], "spacing": 0.25},
        "time": {"duration": 62} | time,
        "tissue": {"sigma_l": 0.6, "sigma_t": 0.3 if CONTROL else across, "fibres": [0, 1, 0]},
        "beat": [{"stimulus": [stimulus | ({"pinned": False} if source else {})]}],
    }


few = np.zeros((76, 32, 1), bool)
for cell in [(0, 20), (1, 21), (1, 27), (2, 28), (4, 22), (4, 31), (10, 20), (11, 28), (12, 19)]:
    few[cell] = True
for cell in [(14, 13), (15, 24), (16, 11), (17, 25), (19, 0), (29, 8)]:
    few[cell] = True
x, y, _ = np.indices((40, 32, 1))
lattice = (x % 4 == 1) & (y % 7 == 2)

seen = []
for name, job, points, factor in [
    ("a source", sheet(76, 0.044, 1, {}, True), few, 1.3),
    ("a source and a long step", sheet(40, 0.04, 0.7, {"dt": 0.0656}, True), lattice, 1.2),
    (
        "a tolerance of 1e-9",
        sheet(40, 0.04, 0.7, {"dt": 0.0656, "tolerance": 1e-9}, False),
        lattice,
        1.2,
    ),
]:
    observed = np.where(points, factor * run(dense(job))["activation_0"], np.nan)
    bound = job["time"].get("tolerance", 1e-12)
    beat = job["beat"][0] | {"observed": observed}
    off, line = against_dense(job | {"kind": "gradient", "beat": [beat]}, bound)
    print(line := f"with {name}, {line}")
    seen.append((off / bound, line))
share, line = max(seen)
finish("exact-2", share <= 1, line)
