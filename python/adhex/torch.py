"""Maps, traces, signals and states as PyTorch functions, with a backward pass.

It needs `adhex[torch]`.
"""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, NoReturn

import torch
from torch.fx._symbolic_trace import is_fx_tracing

from ._cluster import Cluster
from ._errors import BadInputError
from ._function import CONDUCTIVITIES
from ._job import JobLike
from ._simulations import (
    NOTHING_KEPT,
    ActivationMaps,
    ApdMaps,
    FinalStates,
    RepolarisationMaps,
    Signals,
    Simulation,
    Traces,
)


def _for_any_release(function: Any) -> Any:
    """PyTorch 1 knows no setup_context(), and gives forward() the context instead."""
    if not hasattr(torch.autograd.Function, "setup_context"):
        compute = function.forward

        def forward(ctx: Any, *inputs: Any) -> Any:
            output = compute(*inputs)
            function.setup_context(ctx, inputs, output)
            return output

        function.forward = staticmethod(forward)
    return function


def _never_compiled(function: Any) -> Any:
    """`torch.compile` would trace into the client. PyTorch 1 has no compiler."""
    return torch.compiler.disable(function) if hasattr(torch, "compiler") else function


def _batch_first(size: int, axis: int | None, tensor: torch.Tensor) -> torch.Tensor:
    return tensor.expand(size, *tensor.shape) if axis is None else tensor.movedim(axis, 0)


@_for_any_release
class _Simulate(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(simulation: Simulation, fields: torch.Tensor, wanted: bool) -> Any:
        """With the tickets for a backward pass, if one may be `wanted`."""
        if not wanted:
            # A trace, or an outer transform, may run a backward pass all the same.
            unused = torch.full(fields.shape[:-4], NOTHING_KEPT, dtype=torch.int32)
            return fields.new_tensor(simulation.forward(_to_numpy(fields))), unused
        values, tickets = simulation.begin(_to_numpy(fields))
        return fields.new_tensor(values), torch.tensor(tickets)

    @staticmethod
    def setup_context(ctx: Any, inputs: Any, output: Any) -> None:
        ctx.simulation = inputs[0]
        ctx.mark_non_differentiable(output[1])
        ctx.save_for_backward(inputs[1], output[1])

    @staticmethod
    def backward(ctx: Any, cotangent: torch.Tensor, _: Any) -> tuple[None, torch.Tensor, None]:
        return None, _Differentiate.apply(ctx.simulation, *ctx.saved_tensors, cotangent), None

    @staticmethod
    def vmap(info: Any, axes: Any, simulation: Simulation, fields: Any, wanted: bool) -> Any:
        batch = _batch_first(info.batch_size, axes[1], fields)
        return _Simulate.apply(simulation, batch, wanted or batch.requires_grad), (0, 0)


@_for_any_release
class _Differentiate(torch.autograd.Function):  # type: ignore[misc]
    """The backward pass as a node of the graph, so that every way to differentiate it meets it."""

    @staticmethod
    def forward(simulation: Simulation, fields: Any, tickets: Any, cotangent: Any) -> Any:
        arrays = _to_numpy(fields), tickets.numpy(), _to_numpy(cotangent)
        return fields.new_tensor(simulation.backward(*arrays))

    @staticmethod
    def setup_context(ctx: Any, inputs: Any, output: Any) -> None:
        pass

    @staticmethod
    def backward(_ctx: Any, _cotangent: torch.Tensor) -> NoReturn:
        raise NotImplementedError("adhex has no second derivatives, and no forward mode (JVP)")

    @staticmethod
    def vmap(info: Any, axes: Any, simulation: Simulation, *tensors: torch.Tensor) -> Any:
        pairs = zip(axes[1:], tensors, strict=True)
        batch = [_batch_first(info.batch_size, axis, tensor) for axis, tensor in pairs]
        return _Differentiate.apply(simulation, *batch), 0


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
    simulation = ActivationMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def repolarisation_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., torch.Tensor]:
    """As `activation_maps`, but to the times at which the cells repolarise."""
    simulation = RepolarisationMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def apd_maps(
    job: JobLike,
    parameters: Sequence[str] = CONDUCTIVITIES,
    cluster: Cluster | None = None,
    *,
    unreached: float | None = None,
) -> Callable[..., torch.Tensor]:
    """As `activation_maps`, but to the ms from each cell's activation to its repolarisation."""
    simulation = ApdMaps(job, parameters, cluster, unreached)
    return simulation.owned_by(_Function(simulation))


def final_states(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., dict[str, torch.Tensor]]:
    """As `activation_maps`, but to each state after the last step, by its name.

    With parameters such as "initial_v", one run can follow another, and the gradient passes both.
    """
    simulation = FinalStates(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


def traces(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., list[torch.Tensor]]:
    """As `activation_maps`, but to a list with each beat's traces, of shape (receivers, steps)."""
    simulation = Traces(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


def signals(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., torch.Tensor]:
    """As `activation_maps`, but to the leads' signals in mV, of shape (beats, leads, samples)."""
    simulation = Signals(job, parameters, cluster)
    return simulation.owned_by(_Function(simulation))


class _Function:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation

    @_never_compiled
    def __call__(self, *fields: torch.Tensor) -> Any:
        simulation = self._simulation
        simulation.require_count(fields)
        tensors = [field for field in fields if isinstance(field, torch.Tensor)]
        reals = [tensor.dtype for tensor in tensors if tensor.is_floating_point()]
        dtype = reduce(torch.promote_types, reals) if reals else torch.float64
        device = tensors[0].device if tensors else None
        parts = map(self._whole, simulation.parameters, fields)
        stacked = torch.stack([part.to(device, dtype) for part in parts])
        return simulation.by_beat(_Simulate.apply(simulation, stacked, stacked.requires_grad)[0])

    def _whole(self, name: str, field: Any) -> torch.Tensor:
        if not isinstance(field, torch.Tensor):
            return torch.tensor(self._simulation.field(name, field))
        if field.is_complex():
            raise BadInputError(f"{name}: expected real numbers, not {field.dtype}")
        return field.expand(self._simulation.grid_shape)


def _to_numpy(tensor: torch.Tensor) -> Any:
    if is_fx_tracing():
        raise NotImplementedError(
            "torch.fx can't trace a function of adhex, whose result it would take for a constant"
        )
    return tensor.detach().to("cpu", torch.float64).numpy()
