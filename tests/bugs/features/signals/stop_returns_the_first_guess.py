"""A fit to an ECG has ended its search with a negative gain, and tries the opposite direction.
It is stopped just then. The trial has only evaluated its first guess, whose loss is higher.

The result must be the last saved iteration, or something better. With `control`, nobody stops it.
"""

import adhex
import numpy as np
from cases.engine.kit import CONTROL, await_status, end

dice = np.random.default_rng(16)
dice.choice([3, 8])
positions = dice.uniform([-60, -60, 15], [80, 80, 60], (8, 3))
center = dice.uniform(2, 5, 2).round(1)
site = {"center": [*center, 0], "radius": 2, "amplitude": 0.9, "duration": 2}
x, y = 0.6 * np.indices((28, 28, 1))[:2]
sigma = np.where(np.hypot(x - 9, y - 8) < 4, 0.25, 0.6)
truth = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [28, 28, 1], "spacing": 0.6, "blocks": [1, 1, 1]},
        "time": {"duration": 70, "trace_interval": 1},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma / 2},
        "signals": {"positions": positions},
        "beat": [{"stimulus": [site]}],
    }
)
with adhex.Cluster(nodes=1, threads=1) as cluster:
    rows = cluster.run(truth).signals()
    beat = {"stimulus": [site | {"center": [*(16.2 - center), 0]}], "signal_offset": 0}
    beat |= {"observed_signals": dice.normal(rows, 0.005 * abs(rows).max())}
    job = truth.replace(
        kind="fit",
        tissue={"sigma_l": 0.8, "sigma_t": 0.4},
        beat=[beat | {"signal_filter": "none"}],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}},
    )
    future = cluster.submit(job)

    def is_saved_in_trial(status):
        return status.get("fit_phase") == "trial of the signals"

    saved = await_status(future, is_saved_in_trial)["history"]
    if not CONTROL:
        future.stop()
    result = future.result(even_if_doubted=True)
before, iterations = saved[-1]["loss"], len(result.info["history"]) - 1
end(
    "engine-1",
    result.loss > 1.001 * before,
    f"iteration {len(saved) - 1} was saved with the loss {before:.4f}; the result is iteration "
    f"{iterations}, with {result.loss:.4f} and sigma_l from {result['sigma_l'].min():.2f} "
    f"to {result['sigma_l'].max():.2f}",
)
