"""PyTorch's own gradient check. test_derivatives.py runs it."""

import pickle
from collections.abc import Callable
from unittest import TestCase

import adhex
import adhex.torch
import torch
from adhex._simulations import FinalStates
from adhex.torch import _Simulate
from tiny import SIGMA_L, tiny_job, traced_job
from torch.fx.experimental.proxy_tensor import make_fx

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

    with_leads = adhex.Job(tiny_job(signals={"positions": [[0, 0, 2], [3, 1, 0]]}))
    signals = adhex.torch.signals(with_leads.replace(time={"trace_interval": 1}), cluster=cluster)
    assert signals(*fields).shape == (2, 2, 5)
    torch.autograd.gradcheck(signals, fields, eps=1e-7, rtol=1e-5, fast_mode=True)

    def times(sigma: torch.Tensor) -> torch.Tensor:
        return maps(sigma, 0.1).square().mean()

    sigma = torch.tensor(0.25, dtype=torch.float64, requires_grad=True)
    (slope,) = torch.autograd.grad(times(sigma), sigma, create_graph=True)
    assert slope == torch.autograd.functional.jacobian(times, sigma) != 0
    for unavailable in (
        lambda: torch.autograd.functional.hessian(times, sigma),
        lambda: torch.autograd.functional.jvp(times, sigma, torch.ones_like(sigma)),
        lambda: torch.autograd.functional.hvp(times, sigma, torch.ones_like(sigma)),
        slope.backward,
    ):
        with TestCase().assertRaisesRegex(NotImplementedError, "no second derivatives"):
            unavailable()

    with TestCase().assertRaisesRegex(NotImplementedError, "take for a constant"):
        make_fx(times)(sigma.detach())

    by_chi = adhex.torch.activation_maps(tiny_job(), ["chi"], cluster)
    right = torch.tensor(cluster.run(tiny_job()).activation())
    for chi in (140, 140.0, torch.tensor(140)):
        assert torch.equal(by_chi(chi)[0], right)

    def jobs_for(work: Callable[[], object]) -> int:
        before = cluster.run(tiny_job()).info["sequence"]
        work()
        return int(cluster.run(tiny_job()).info["sequence"] - before - 1)

    # The checks above have let pauses lapse, after which a function seldom pauses.
    maps = adhex.torch.activation_maps(tiny_job(), cluster=cluster)
    assert jobs_for(lambda: times(sigma).backward()) == len(tiny_job()["beat"])
    assert jobs_for(lambda: times(sigma.detach())) == 1
    assert torch.equal(pickle.loads(pickle.dumps(by_chi))(140)[0], right)

    if hasattr(torch, "func"):
        batch = torch.tensor([0.2, 0.25], dtype=torch.float64, requires_grad=True)
        assert jobs_for(lambda: torch.vmap(times)(batch).sum().backward()) == 2 * len(batch)
        torch.testing.assert_close(batch.grad[1], slope)
        torch.testing.assert_close(torch.vmap(torch.func.grad(times))(batch.detach()), batch.grad)

    if hasattr(torch, "compiler"):
        compiled = torch.compile(times, backend="aot_eager")
        torch.testing.assert_close(torch.autograd.grad(compiled(sigma), sigma)[0], slope)

    final = adhex.torch.final_states(tiny_job(), ["initial_h"], cluster)
    brief = adhex.Job(tiny_job()).replace(model={"tau_out": 1, "repolarisation_threshold": 0.45})
    durations = adhex.torch.apd_maps(brief, ["tau_close"], cluster, unreached=0)
    for function in (lambda h: final(h)["v"].sum(), lambda tau: durations(2 * tau).sum()):
        at = torch.tensor(0.9, dtype=torch.float64, requires_grad=True)
        assert torch.autograd.grad(function(at), at)[0] != 0
        assert torch.autograd.gradcheck(function, at)

    # An outer transform, or a trace, differentiates a pass that seemed to need no gradient.
    at_rest = FinalStates(tiny_job(), ["initial_v"], cluster)
    rest = torch.zeros((1, *at_rest.grid_shape), dtype=torch.float64, requires_grad=True)
    foreseen, unforeseen = (
        torch.autograd.grad(_Simulate.apply(at_rest, rest, wanted)[0].sum(), rest)[0]
        for wanted in (True, False)
    )
    assert foreseen.any()
    assert torch.equal(foreseen, unforeseen)
