"""A fit has two beats. One time of the first is wildly wrong, and is set aside. The errors of the
second's neighbouring points are alike, as on a mapping catheter, and three of its times are wrong.

The fit must have the same bits on 1 thread and on 4, where the beats run side by side.
With `control`, that time is not wild.
"""

import time

import adhex
import numpy as np
from cases.engine.kit import CONTROL, end

dice = np.random.default_rng(0)
x, y = 0.25 * np.indices((96, 64, 1))[:2]
sigma = np.where(np.hypot(x - 12, y - 8) < 3, 0.15, 0.3)
site = {"radius": 1.5, "duration": 2, "amplitude": 0.9, "pinned": True}
beats = [{"stimulus": [site | {"center": [at, 2, 0]}]} for at in (2, 22)]
truth = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [96, 64, 1], "spacing": 0.25, "blocks": [2, 1, 1]},
        "time": {"duration": 70},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": beats,
    }
)


def points(times, count):
    cells = dice.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.column_stack([0.25 * cells, dice.normal(times[tuple(cells.T)] + 5, 0.2)])


def run(job, threads):
    """The result, and the most beats that ran at once."""
    with adhex.Cluster(nodes=1, threads=threads) as cluster:
        future, at_once = cluster.submit(job), 0
        while (status := future.status())["state"] in ("queued", "running"):
            at_once = max(at_once, status.get("beats_at_once") or 0)
            time.sleep(0.05)
        return future.result(even_if_doubted=True), at_once


maps, _ = run(truth, 1)
first = points(maps.activation(0), 60)
second = points(maps.activation(1) + np.sin(x) * np.sin(y), 600)
second[:3, 3] += [14, 9, 20]
if not CONTROL:
    first[5, 3] = 83245.7
job = truth.replace(
    kind="fit",
    tissue={"sigma_l": 0.25, "sigma_t": 0.25},
    beat=[beats[0] | {"observed": first}, beats[1] | {"observed": second}],
    fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}},
)
(one, in_turn), (other, together) = run(job, 1), run(job, 4)
assert (in_turn, together) == (1, 2), "the beats did not run side by side"
end(
    "engine-5",
    one.digest != other.digest or one.loss != other.loss,
    f"the digests are {one.digest[:8]} and {other.digest[:8]}, the losses {one.loss!r} and "
    f"{other.loss!r}; sigma_l differs by {abs(one['sigma_l'] - other['sigma_l']).max():.1e}",
)
