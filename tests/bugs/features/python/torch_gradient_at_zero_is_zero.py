"""The gradient by `initial_v` at rest, which is 0, must not depend on how PyTorch got the graph.

With PyTorch 1 the loss goes through `torch.jit.trace`. With PyTorch 2 it is computed inside a
`torch.func.grad_and_value` by another variable. In the control, `initial_v` is 1e-30.
"""

import importlib.util
import os
import sys
import warnings

if not importlib.util.find_spec("torch") and sys.executable != "/usr/bin/python3":
    os.execv("/usr/bin/python3", ["/usr/bin/python3", *sys.argv])

import adhex.torch
import torch
from cases.bindings.kit import CONTROL, sphere

JOB = {
    "kind": "forward",
    "grid": {"shape": (20, 12, 4), "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 400},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"stimulus": [sphere(0, 0)]}],
}
REST = torch.full((20, 12, 4), 1e-30 if CONTROL else 0.0, dtype=torch.float64)


def loss(voltage):
    return maps(voltage).mean()


def within_func(voltage):
    return torch.func.grad_and_value(lambda gain: gain * loss(voltage))(torch.tensor(1.0))[1]


def gradient(function):
    voltage = REST.clone().requires_grad_()
    function(voltage).backward()
    return voltage.grad


warnings.simplefilter("ignore")
with adhex.Cluster(threads=1) as cluster:
    maps = adhex.torch.activation_maps(JOB, ["initial_v"], cluster)
    plain = gradient(loss)
    other = gradient(within_func if hasattr(torch, "func") else torch.jit.trace(loss, REST))
holds = torch.equal(plain, other)
print(
    f"plugs-1 {'holds' if holds else 'FAILS'}: PyTorch {torch.__version__} gets a gradient whose "
    f"sum is {other.sum():.6g}, and the plain call's is {plain.sum():.6g}"
)
sys.exit(not holds)
