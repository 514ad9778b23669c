"""Activation maps and traces as JAX functions, with reverse-mode derivatives.

It needs `adhex[jax]`.
"""

from collections.abc import Callable, Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax.typing import ArrayLike

from ._cluster import Cluster
from ._functions import CONDUCTIVITIES, ActivationMaps, Simulation, Traces
from ._job import JobLike


def activation_maps(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., jax.Array]:
    """A function from one field for each of `parameters` to times of shape (beats, nx, ny, nz).

    Fields are broadcast to the grid. It works under `jax.grad`, `jax.jit` and `jax.vmap`.
    """
    return _differentiable(ActivationMaps(job, parameters, cluster))


def traces(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., list[jax.Array]]:
    """As `activation_maps`, but to a list with each beat's traces, of shape (receivers, steps)."""
    simulation = Traces(job, parameters, cluster)
    simulate = _differentiable(simulation)

    def function(*fields: ArrayLike) -> list[jax.Array]:
        stacked = simulate(*fields)
        return [stacked[rows] for rows in simulation.rows]

    return function


def _differentiable(simulation: Simulation) -> Callable[..., jax.Array]:
    @jax.custom_vjp  # type: ignore[untyped-decorator]
    def simulate(fields: jax.Array) -> jax.Array:
        return _on_host(simulation.forward, simulation.shape, fields)

    def forward(fields: jax.Array) -> tuple[jax.Array, jax.Array]:
        return simulate(fields), fields

    def backward(fields: jax.Array, cotangent: jax.Array) -> tuple[jax.Array]:
        return (_on_host(simulation.backward, fields.shape, fields, cotangent),)

    simulate.defvjp(forward, backward)

    def function(*fields: ArrayLike) -> jax.Array:
        whole = jnp.stack([jnp.broadcast_to(field, simulation.grid_shape) for field in fields])
        return simulate(whole * 1.0)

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
