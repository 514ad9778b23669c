"""A ten Tusscher front waits 5 to 6 ms at a step in conductivity, and then goes on.

Moving the conductivities' last bits changes these dense gradients by 1e-13 to 2e-12."""

import numpy as np
from cases.numerics.jobs import finish, require_sleep, run, with_time, worst_error

worst = 0
for high in (0.303, 0.306, 0.308, 0.309):
    for at in (73, 81):
        sigma = np.where(np.arange(110) < at, 0.02, high).reshape(-1, 1, 1)
        last = np.zeros(sigma.shape)
        last[-1] = 1
        stimulus = {"lo": [0, 0, 0], "hi": [1, 0, 0], "duration": 2, "amplitude": 45}
        job = {
            "kind": "gradient",
            "accept": ["coarse-grid"],
            "grid": {"shape": sigma.shape, "spacing": 0.1},
            "time": {"duration": 55},
            "model": {"name": "ten-tusscher"},
            "tissue": {"sigma_l": sigma, "sigma_t": sigma},
            "beat": [{"cotangent": last, "stimulus": [stimulus]}],
        }
        found = run(job)
        off = worst_error(found, run(with_time(job, dense=True)))
        print(f"{high} S/m from cell {at}: {off:.1e}, {found.info['dense_reruns']} dense reruns")
        worst = max(worst, off)
plain = {"grid": {"shape": [400, 1, 1], "spacing": 0.1}, "tissue": {"sigma_l": 0.1, "sigma_t": 0.1}}
require_sleep(job | plain | {"kind": "forward", "beat": [{"stimulus": [stimulus]}]})
finish(worst <= 1e-12, f"a gradient is {worst:.1e} from its dense run")
