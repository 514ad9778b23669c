"""A JAX function has two beats, of which one starts from an initial state. One call's pause ends,
since its program stands still for over 20 s between the passes, as when it is paused or cut off.

The next call with the same fields must give the same bits as the calls before.
With `control`, the program does not stand still.
"""

import time

import adhex
import adhex.jax
import jax
import jax.numpy as jnp
import numpy as np
from cases.engine.kit import CONTROL, end

jax.config.update("jax_enable_x64", True)


def paced_at(x, **keys):
    site = {"center": [x, 2, 0], "radius": 1.5, "duration": 2, "amplitude": 0.9}
    return {"stimulus": [site], **keys}


job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [48, 48, 1], "spacing": 0.5},
        "time": {"duration": 70},
        "tissue": {"sigma_l": 0.45, "sigma_t": 0.3},
        "beat": [paced_at(2), paced_at(20, initial={"h": 0.9})],
    }
)
sigma = jnp.full((48, 48, 1), 0.45)
with adhex.Cluster(nodes=2, threads=1) as cluster:
    maps = adhex.jax.activation_maps(job, ["sigma_l"], cluster)
    recorded = maps(1.001 * sigma)

    def loss(field):
        return jnp.mean((maps(field) - recorded) ** 2)

    first, again = (np.asarray(jax.grad(loss)(sigma)) for _ in range(2))
    assert (first == again).all(), "two calm calls differ"
    _, backward = jax.vjp(loss, sigma)
    limit = time.monotonic() + 90
    while not CONTROL and any(j["state"] == "running" for j in cluster.status()["jobs"]):
        assert time.monotonic() < limit, "the pause never ended"
        time.sleep(0.5)
    backward(1.0)
    later = np.asarray(jax.grad(loss)(sigma))
end(
    "engine-3",
    (later != first).any(),
    f"the same call then differs in {(later != first).sum()} of {first.size} entries, "
    f"by {abs(later - first).max() / abs(first).max():.1e} of the largest",
)
