"""A map is recorded on a clock that began a minute before the beat, and the job has `offset =
"fit"`. The gradient must be within 1e-12 of the dense run's. With a clock of ten hours, a job
must be run again densely if the same one without a clock is. The control has no clock."""

import numpy as np
from cases.hints.kit import pace
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run, with_time, worst_error

forward = {
    "kind": "forward",
    "grid": {"shape": [240, 96, 1], "spacing": 0.25},
    "time": {"dt": 0.1, "steps": 1600},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2, "fibres": [1, 0.4, 0]},
    "beat": [{"stimulus": [pace(1, 1, radius=2)]}],
}
times = run(forward).arrays["activation_0"]


def job(noise, seed, clock):
    seen = (
        times
        + np.random.default_rng(seed).normal(0, noise, times.shape)
        + (0 if CONTROL else clock)
    )
    return forward | {
        "kind": "gradient",
        "beat": [forward["beat"][0] | {"observed": seen, "offset": "fit"}],
    }


errors = [
    worst_error(run(job(0.15, seed, 6e4)), run(with_time(job(0.15, seed, 6e4), dense=True)))
    for seed in range(3)
]
reruns = [run(job(0.01, 0, clock)).info["dense_reruns"] for clock in (0, 3.6e7, 1.7e12)]
finish(
    max(errors) <= 1e-12 and min(reruns) >= reruns[0],
    f"the gradients are {', '.join(f'{e:.2g}' for e in errors)} from the dense run's; near a "
    f"fit, clocks of 0, 3.6e7 and 1.7e12 ms give {reruns} dense reruns",
)
