"""Maps, traces, signals and states as JAX functions, with reverse-mode derivatives.

It needs `adhex[jax]`.
"""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.typing import ArrayLike

from ._cluster import Cluster
from ._function import CONDUCTIVITIES
from ._job import JobLike
from ._simulations import (
    ActivationMaps,
    ApdMaps,
    FinalStates,
    RepolarisationMaps,
    Signals,
    Simulation,
    Traces,
)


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
    simulation = ActivationMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def repolarisation_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., jax.Array]:
    """As `activation_maps`, but to the times at which the cells repolarise."""
    simulation = RepolarisationMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def apd_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., jax.Array]:
    """As `activation_maps`, but to the ms from each cell's activation to its repolarisation."""
    simulation = ApdMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def final_states(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., dict[str, jax.Array]]:
    """As `activation_maps`, but to each state after the last step, by its name.

    With parameters such as "initial_v", one run can follow another, and the gradient passes both.
    """
    simulation = FinalStates(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


def traces(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., list[jax.Array]]:
    """As `activation_maps`, but to a list with each beat's traces, of shape (receivers, steps)."""
    simulation = Traces(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


def signals(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., jax.Array]:
    """As `activation_maps`, but to the leads' signals in mV, of shape (beats, leads, samples)."""
    simulation = Signals(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


class _Function:
    """It can be pickled, and JAX's caches hold only its simulation."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._simulate = _differentiable(simulation)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Function, (self._simulation,)

    def __call__(self, *fields: ArrayLike) -> Any:
        simulation = self._simulation
        simulation.require_count(fields)
        stacked = jnp.stack(list(map(self._whole, simulation.parameters, fields))) * 1.0
        return simulation.by_beat(self._simulate(stacked))

    def _whole(self, name: str, field: ArrayLike) -> jax.Array:
        plain = isinstance(field, jax.Array | int | float)
        values = field if plain else self._simulation.field(name, field)
        return jnp.broadcast_to(values, self._simulation.grid_shape)


def _differentiable(simulation: Simulation) -> Callable[..., jax.Array]:
    ticket = jax.ShapeDtypeStruct((), np.int32)

    def like(fields: jax.Array) -> jax.ShapeDtypeStruct:
        return jax.ShapeDtypeStruct(simulation.shape, fields.dtype)

    @jax.custom_vjp  # type: ignore[untyped-decorator]
    def simulate(fields: jax.Array) -> Any:
        return _on_host(simulation.forward, like(fields), fields)

    def forward(fields: jax.Array) -> tuple[jax.Array, tuple[jax.Array, jax.Array]]:
        values, tickets = _on_host(simulation.begin, (like(fields), ticket), fields)
        return values, (fields, tickets)

    def backward(kept: tuple[jax.Array, jax.Array], cotangent: jax.Array) -> tuple[jax.Array]:
        gradient = jax.ShapeDtypeStruct(kept[0].shape, kept[0].dtype)
        return (_on_host(simulation.backward, gradient, *kept, cotangent),)

    simulate.defvjp(forward, backward)
    return simulate  # type: ignore[no-any-return]


def _on_host(work: Callable[..., Any], shapes: Any, *arguments: jax.Array) -> Any:
    """With values at hand it is a plain call, whose errors and Ctrl-C are Python's own."""

    def call(*given: jax.Array) -> Any:
        found = work(*map(_to_numpy, given))
        return jax.tree.map(lambda array, like: np.asarray(array, like.dtype), found, shapes)

    if any(isinstance(argument, jax.core.Tracer) for argument in arguments):
        found = jax.pure_callback(call, shapes, *arguments, vmap_method="broadcast_all")
        return _varying_as(arguments[0], found)
    return jax.tree.map(jnp.asarray, call(*arguments))


def _to_numpy(array: jax.Array) -> Any:
    """The engine reads NumPy's own types, and bfloat16 and the 8-bit floats are none of them."""
    values = np.asarray(array)
    is_narrow = jnp.issubdtype(values.dtype, jnp.floating) and values.itemsize <= 2
    return values.astype(np.float64) if is_narrow else values


def _varying_as(fields: jax.Array, found: Any) -> Any:
    """Under `jax.shard_map`, results differ between devices wherever the fields do."""
    if not hasattr(jax.lax, "pcast"):
        return found
    kind = jax.typeof(fields)
    axes = kind.manual_axis_type.varying if hasattr(kind, "manual_axis_type") else kind.vma
    return jax.lax.pcast(found, tuple(axes), to="varying") if axes else found
