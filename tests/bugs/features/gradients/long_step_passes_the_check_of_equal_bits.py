"""A front crosses the fibres of a uniform sheet, and `dt` is within 1% of the stated limit.

The gradient must be within 1e-12 of the dense run's. The loss is one cell's time.
The control takes the automatic step."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, dense, finish, run

stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
seen = []
for along, across, dt, length, duration in (
    (0.6, 0.031, 0.0435, 40, 80),
    (0.3, 0.02, 0.0813, 56, 100),
):
    job = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [length, 16, 1], "spacing": 0.2},
        "time": {"duration": duration} | ({} if CONTROL else {"dt": dt}),
        "tissue": {"sigma_l": along, "sigma_t": across, "fibres": [0, 1, 0]},
        "beat": [{"stimulus": [stimulus]}],
    }
    times = run(dense(job))["activation_0"]
    # The cell whose time differs most, or else the last.
    miss = np.nan_to_num(abs(run(job)["activation_0"] - times) + 1e-20 * times)
    loss = {"cotangent": (miss == miss.max()) * 1.0}
    off, line = against_dense(job | {"kind": "gradient", "beat": [job["beat"][0] | loss]})
    print(line := f"with {along} and {across} S/m, {line}")
    seen.append((off, line))
off, line = max(seen)
finish("exact-1", off <= 1e-12, line)
