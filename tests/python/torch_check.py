"""PyTorch's own gradient check. test_derivatives.py runs it."""

import adhex
import adhex.torch
import torch
from tiny import SIGMA_L, tiny_job, traced_job

with adhex.Cluster(nodes=2, threads=1) as cluster:
    maps = adhex.torch.activation_maps(tiny_job(), cluster=cluster)
    fields = [torch.tensor(x, dtype=torch.float64, requires_grad=True) for x in (SIGMA_L, 0.1)]
    torch.autograd.gradcheck(maps, fields, eps=1e-7, rtol=1e-5, fast_mode=True)
    maps(*fields).sum().backward()
    assert all(field.grad.abs().max() > 0 for field in fields)

    traces = adhex.torch.traces(traced_job(), cluster=cluster)
    assert [len(beat) for beat in traces(*fields)] == [2, 0, 1]
    torch.autograd.gradcheck(
        lambda *given: torch.cat(traces(*given)), fields, eps=1e-7, rtol=1e-5, fast_mode=True
    )
