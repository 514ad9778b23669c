"""Activation maps and traces as PyTorch functions, with a backward pass.

It needs `adhex[torch]`.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, NoReturn

import torch

from ._cluster import Cluster
from ._errors import BadInputError
from ._function import CONDUCTIVITIES
from ._job import JobLike
from ._simulations import ActivationMaps, Simulation, Traces


class _Simulate(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(ctx: Any, simulation: Simulation, fields: torch.Tensor) -> torch.Tensor:
        ctx.simulation = simulation
        ctx.save_for_backward(fields)
        return fields.new_tensor(simulation.forward(_to_numpy(fields)))

    @staticmethod
    def backward(ctx: Any, cotangent: torch.Tensor) -> tuple[None, torch.Tensor]:
        (fields,) = ctx.saved_tensors
        return None, _Differentiate.apply(ctx.simulation, fields, cotangent)


class _Differentiate(torch.autograd.Function):  # type: ignore[misc]
    """The backward pass as a node of the graph, so that every way to differentiate it meets it."""

    @staticmethod
    def forward(
        _ctx: Any, simulation: Simulation, fields: torch.Tensor, cotangent: torch.Tensor
    ) -> torch.Tensor:
        return fields.new_tensor(simulation.backward(_to_numpy(fields), _to_numpy(cotangent)))

    @staticmethod
    def backward(_ctx: Any, _cotangent: torch.Tensor) -> NoReturn:
        raise NotImplementedError("adhex has no second derivatives, and no forward mode (JVP)")


def activation_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., torch.Tensor]:
    """A function from one tensor for each of `parameters` to times of shape (beats, nx, ny, nz).

    Tensors and numbers are broadcast to the grid. A cell without a time gets `unreached`. Without
    it, tissue that no front reaches is a doubt.
    """
    return _differentiable(ActivationMaps(job, parameters, cluster, unreached))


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
    def whole(name: str, field: Any) -> torch.Tensor:
        if not isinstance(field, torch.Tensor):
            return torch.tensor(simulation.field(name, field))
        if field.is_complex():
            raise BadInputError(f"{name}: expected real numbers, not {field.dtype}")
        return field.expand(simulation.grid_shape)

    def function(*fields: torch.Tensor) -> torch.Tensor:
        simulation.require_count(fields)
        tensors = [field for field in fields if isinstance(field, torch.Tensor)]
        reals = [tensor.dtype for tensor in tensors if tensor.is_floating_point()]
        dtype = reduce(torch.promote_types, reals) if reals else torch.float64
        device = tensors[0].device if tensors else None
        parts = [
            whole(name, field).to(device, dtype)
            for name, field in zip(simulation.parameters, fields, strict=True)
        ]
        output: torch.Tensor = _Simulate.apply(simulation, torch.stack(parts))
        return output

    return function


def _to_numpy(tensor: torch.Tensor) -> Any:
    return tensor.detach().to("cpu", torch.float64).numpy()
