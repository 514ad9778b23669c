"""Activation maps and traces as JAX functions, with reverse-mode derivatives.

It needs `adhex[jax]`.
"""

from collections.abc import Callable, Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax.typing import ArrayLike

from ._cluster import Cluster
from ._function import CONDUCTIVITIES
from ._job import JobLike
from ._simulations import ActivationMaps, Simulation, Traces


def activation_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., jax.Array]:
    """A function from one field for each of `parameters` to times of shape (beats, nx, ny, nz).

    Fields are broadcast to the grid. It works under `jax.grad`, `jax.jit` and `jax.vmap`.
    A cell without a time gets `unreached`. Without it, tissue that no front reaches is a doubt.
    """
    return _differentiable(ActivationMaps(job, parameters, cluster, unreached))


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

    def whole(name: str, field: ArrayLike) -> jax.Array:
        plain = isinstance(field, jax.Array | int | float)
        return jnp.broadcast_to(
            field if plain else simulation.field(name, field), simulation.grid_shape
        )

    def function(*fields: ArrayLike) -> jax.Array:
        simulation.require_count(fields)
        return simulate(jnp.stack(list(map(whole, simulation.parameters, fields))) * 1.0)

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
