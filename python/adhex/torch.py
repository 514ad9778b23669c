"""Activation maps and traces as PyTorch functions, with a backward pass.

It needs `adhex[torch]`.
"""

from collections.abc import Callable, Sequence
from typing import Any

import torch

from ._cluster import Cluster
from ._functions import CONDUCTIVITIES, ActivationMaps, Simulation, Traces
from ._job import JobLike


class _Simulate(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(ctx: Any, simulation: Simulation, fields: torch.Tensor) -> torch.Tensor:
        ctx.simulation = simulation
        ctx.save_for_backward(fields)
        return fields.new_tensor(simulation.forward(_to_numpy(fields)))

    @staticmethod
    @torch.autograd.function.once_differentiable  # type: ignore[untyped-decorator]
    def backward(ctx: Any, cotangent: torch.Tensor) -> tuple[None, torch.Tensor]:
        (fields,) = ctx.saved_tensors
        gradient = ctx.simulation.backward(_to_numpy(fields), _to_numpy(cotangent))
        return None, fields.new_tensor(gradient)


def activation_maps(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., torch.Tensor]:
    """A function from one tensor for each of `parameters` to times of shape (beats, nx, ny, nz).

    Tensors are broadcast to the grid.
    """
    return _differentiable(ActivationMaps(job, parameters, cluster))


def traces(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., list[torch.Tensor]]:
    """As `activation_maps`, but to a list with each beat's traces, of shape (receivers, steps)."""
    simulation = Traces(job, parameters, cluster)
    simulate = _differentiable(simulation)

    def function(*fields: torch.Tensor) -> list[torch.Tensor]:
        stacked = simulate(*fields)
        return [stacked[rows] for rows in simulation.rows]

    return function


def _differentiable(simulation: Simulation) -> Callable[..., torch.Tensor]:
    def function(*fields: torch.Tensor) -> torch.Tensor:
        whole = torch.stack([field.expand(simulation.grid_shape) for field in fields])
        output: torch.Tensor = _Simulate.apply(simulation, whole)
        return output

    return function


def _to_numpy(tensor: torch.Tensor) -> Any:
    return tensor.detach().to("cpu", torch.float64).numpy()
