"""The activation maps as a JAX function, with reverse-mode derivatives. It needs `adhex[jax]`."""

from collections.abc import Callable, Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax.typing import ArrayLike

from ._cluster import Cluster
from ._functions import CONDUCTIVITIES, ActivationMaps
from ._job import JobLike


def activation_maps(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., jax.Array]:
    """A function from one field for each of `parameters` to times of shape (beats, nx, ny, nz).

    Fields are broadcast to the grid. It works under `jax.grad`, `jax.jit` and `jax.vmap`.
    """
    maps = ActivationMaps(job, parameters, cluster)

    @jax.custom_vjp  # type: ignore[untyped-decorator]
    def simulate(fields: jax.Array) -> jax.Array:
        return _on_host(maps.forward, maps.shape, fields)

    def forward(fields: jax.Array) -> tuple[jax.Array, jax.Array]:
        return simulate(fields), fields

    def backward(fields: jax.Array, cotangent: jax.Array) -> tuple[jax.Array]:
        return (_on_host(maps.backward, fields.shape, fields, cotangent),)

    simulate.defvjp(forward, backward)

    def function(*fields: ArrayLike) -> jax.Array:
        return simulate(jnp.stack([jnp.broadcast_to(f, maps.grid_shape) for f in fields]) * 1.0)

    return function


def _on_host(
    function: Callable[..., ArrayLike], shape: tuple[int, ...], *arguments: jax.Array
) -> jax.Array:
    dtype = arguments[0].dtype
    result: jax.Array = jax.pure_callback(
        lambda *values: np.asarray(function(*map(np.asarray, values)), dtype),
        jax.ShapeDtypeStruct(shape, dtype),
        *arguments,
        vmap_method="sequential",
    )
    return result
