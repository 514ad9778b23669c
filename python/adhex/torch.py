"""The activation maps as a PyTorch function, with a backward pass. It needs `adhex[torch]`."""

from collections.abc import Callable, Sequence
from typing import Any

import torch

from ._cluster import Cluster
from ._functions import CONDUCTIVITIES, ActivationMaps
from ._job import JobLike


class _Simulate(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(ctx: Any, maps: ActivationMaps, fields: torch.Tensor) -> torch.Tensor:
        ctx.maps = maps
        ctx.save_for_backward(fields)
        return fields.new_tensor(maps.forward(_to_numpy(fields)))

    @staticmethod
    @torch.autograd.function.once_differentiable  # type: ignore[untyped-decorator]
    def backward(ctx: Any, cotangent: torch.Tensor) -> tuple[None, torch.Tensor]:
        (fields,) = ctx.saved_tensors
        return None, fields.new_tensor(ctx.maps.backward(_to_numpy(fields), _to_numpy(cotangent)))


def activation_maps(
    job: JobLike, parameters: Sequence[str] = CONDUCTIVITIES, cluster: Cluster | None = None
) -> Callable[..., torch.Tensor]:
    """A function from one tensor for each of `parameters` to times of shape (beats, nx, ny, nz).

    Tensors are broadcast to the grid.
    """
    maps = ActivationMaps(job, parameters, cluster)

    def function(*fields: torch.Tensor) -> torch.Tensor:
        whole = torch.stack([field.expand(maps.grid_shape) for field in fields])
        times: torch.Tensor = _Simulate.apply(maps, whole)
        return times

    return function


def _to_numpy(tensor: torch.Tensor) -> Any:
    return tensor.detach().to("cpu", torch.float64).numpy()
