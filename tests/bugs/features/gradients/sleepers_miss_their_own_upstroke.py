"""ten Tusscher's cells that fire with no stimulus, with parameters for which tiles may sleep."""

import numpy as np
from cases.numerics.jobs import finish, require_sleep, run, with_time, worst_error

cells = {"g_k1": 2.49, "k_o": 8.04, "p_nak": 0, "g_bca": 0.00088, "k_naca": 1490}
stimulus = {"lo": [0, 0, 0], "hi": [1.5, 9, 0], "duration": 2, "amplitude": 50}
job = {
    "kind": "forward",
    "grid": {"shape": [1500, 2, 1], "spacing": 0.1},
    "time": {"duration": 80},
    "model": {"name": "ten-tusscher", "na_o": 208, "ca_o": 0.92} | cells,
    "tissue": {"sigma_l": 0.13, "sigma_t": 0.05},
    "beat": [{"stimulus": [stimulus]}],
}
require_sleep(job | {"model": {"name": "ten-tusscher"}})
found, dense = run(job), run(with_time(job, dense=True))
missing = [int(np.isnan(result.arrays["activation_0"]).sum()) for result in (found, dense)]
finish(
    worst_error(found, dense) <= 1e-12,
    f"{missing[0]} of 3000 cells have no time, and {missing[1]} in the dense run",
)
