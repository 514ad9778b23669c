"""Half the loss's weight lies beyond a gap of two cells, and its recordings there are the job's own
times. A wide front elsewhere has a smooth residual. The gradient must keep its bound against the
dense run. In the control the residual is everywhere."""

import numpy as np
from cases.numerics.jobs import error, finish, run, with_time
from cases.readers.kit import CONTROL

SHAPE = (170, 384, 1)
x, y, _ = np.indices(SHAPE)
gaps = (y // 2 == 16) | ((x < 60) & (y >= 2) & (y < 32))
sigma = np.tile(0.3 * (1 + 0.1 * np.random.default_rng(1).random((170, 64, 1))), (1, 6, 1))
beat = {"stimulus": [{"lo": [0, 0, 0], "hi": [2, 99, 99], "duration": 2, "amplitude": 0.5}]}
job = {
    "kind": "forward",
    "accept": ["all"],
    "grid": {"shape": SHAPE, "spacing": 0.2, "mask": ~gaps},
    "time": {"dt": 0.05, "steps": 1600},
    "tissue": {"sigma_l": sigma, "sigma_t": sigma},
    "beat": [beat],
}
times = run(with_time(job, dense=True)).arrays["activation_0"]
score = {"observed": times + 4 * ((y > 32) | CONTROL), "weights": np.where(y < 32, 20.0, 1)}
job |= {"kind": "gradient", "differentiate": ["sigma_l"], "beat": [beat | score | {"offset": 0}]}
seen, right = run(job), run(with_time(job, dense=True))
off = error(seen.arrays["grad_sigma_l"], right.arrays["grad_sigma_l"])
finish(off <= 1e-12, f"it is {off:.1e} off, after {seen.info['dense_reruns']} dense reruns")
