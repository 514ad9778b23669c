"""A dense job with too strong a stimulus blows up, and its JAX function raises an error. Under
`jax.vjp`, where the job pauses after its forward pass, it must raise one too, and not return a
map. The control has the usual amplitude, and the two maps must be equal."""

import adhex
import adhex.jax
import jax
import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import finish

jax.config.update("jax_enable_x64", True)
pacing = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5 if CONTROL else 10}
job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [40, 30, 1], "spacing": 0.25},
        "time": {"duration": 60, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [{"stimulus": [pacing]}],
    }
)
cluster = adhex.Cluster(nodes=1, threads=1)


def outcome(evaluate):
    try:
        return np.asarray(evaluate(adhex.jax.activation_maps(job, ["sigma_l"], cluster)))
    except adhex.Error as refusal:
        return str(refusal)


try:
    plain, paused = outcome(lambda maps: maps(0.3)), outcome(lambda maps: jax.vjp(maps, 0.3)[0])
finally:
    cluster.close()
if isinstance(paused, str):
    finish(not CONTROL and isinstance(plain, str), f"jax.vjp raises: {paused}")
if isinstance(plain, str):
    finish(
        False,
        f"jax.vjp returns a whole map that ends at {paused.max():.1f} ms, where a front takes 29 "
        f"ms; the plain call raises: {plain}",
    )
finish(np.array_equal(plain, paused), f"both maps end at {paused.max():.1f} ms")
