"""A JAX function of two beats gives a gradient, then has one backward pass that comes 30 s late,
and then gives the first gradient again. The control has `dense = true`."""

import time

import adhex
import adhex.jax
import jax
import numpy as np
from cases.files.probe import main
from cases.readers.kit import CONTROL

SHAPE = (400, 8, 1)
JOB = {
    "kind": "forward",
    "grid": {"shape": SHAPE, "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 5400, "dense": CONTROL},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [
        {"stimulus": [{"center": [0, y, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}
        for y in (0, 0.25)
    ],
}


def same(what, one, other):
    one, other = np.asarray(one), np.asarray(other)
    share = abs(one - other).max() / abs(other).max()
    return share == 0, f"{what} differs in {(one != other).sum()} cells, by {share:.1e}"


def findings():
    jax.config.update("jax_enable_x64", True)
    sigma = 0.3 * np.exp(0.01 * np.random.default_rng(1).standard_normal(SHAPE))
    with adhex.Cluster(nodes=1) as cluster:
        maps = adhex.jax.activation_maps(JOB, ["sigma_l", "sigma_t"], cluster)

        def delay(field):
            times = maps(field, 0.1)
            return (times[0, 300:] - times[1, 300:]).sum()

        first = jax.grad(delay)(sigma)
        backward = jax.vjp(delay, sigma)[1]
        time.sleep(30)
        yield same("the late gradient", backward(1.0)[0], first)
        yield same("the next gradient", jax.grad(delay)(sigma), first)
        yield same("a second backward pass", backward(1.0)[0], first)


main("a_late_backward_pass_changes_later_bits", findings())
