"""Plain strips with the default cells, and RMS residuals over 0.1 ms. The bound is then 1e-12.

The residual is that of the loss, with the unreached points in it. A dense rerun holds."""

import numpy as np
from cases.numerics.jobs import finish, require_sleep, run, with_time, worst_error


def off_dense(job, **recording):
    job = job | {"kind": "gradient", "beat": [job["beat"][0] | recording]}
    dense = run(with_time(job, dense=True))
    if not 2 * dense.info["loss"] > 0.1**2:
        finish(False, "the loss is no longer that of all recorded points")
    return worst_error(run(job), dense)


def strip(random, shape, spacing, duration):
    field = random.uniform(0.8, 1.2, shape)
    stimulus = {"lo": [0, 0, 0], "hi": [2, 9, 0], "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": spacing},
        "time": {"duration": duration},
        "tissue": {"sigma_l": 0.3 * field, "sigma_t": 0.1 * field, "fibres": [1, 0.3, 0]},
        "beat": [{"stimulus": [stimulus]}],
    }
    return job, run(with_time(job, dense=True)).arrays["activation_0"]


noisy, unreached = [], []
for seed in range(8, 20):
    random = np.random.default_rng(seed)
    job, times = strip(random, (490, 8, 1), 0.08, 118)
    noise = random.normal(size=times.shape)
    noisy.append(off_dense(job, observed=times + noise * (0.102 / noise.std()), offset="fit"))

# The run ends before the front does. Those points raise the residual, and have no derivative.
for seed in range(3):
    random = np.random.default_rng(seed)
    job, times = strip(random, (260, 32, 1), 0.2, 110)
    late = np.indices(times.shape)[0] * 0.2 / 0.41
    recorded = np.where(np.isnan(times), late, times + 1e-4 * random.normal(size=times.shape))
    unreached.append(off_dense(job, observed=recorded))

far = job["beat"][0] | {"observed": np.where(np.isnan(times), late, 1.1 * times)}
require_sleep(job | {"kind": "gradient", "beat": [far]})
finish(
    max(noisy + unreached) <= 1e-12,
    f"gradients are up to {max(noisy):.1e} from their dense runs with noise,"
    f" and {max(unreached):.1e} with unreached points",
)
