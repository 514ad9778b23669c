"""PyTorch's `make_fx` traces a function of adhex, and the trace is called with another field.

It returns the first field's times. Right: it returns the new ones, or tracing raises an error.
The control calls the function itself.
"""

import subprocess
import sys

from cases.connectors.kit import CONTROL, end, job

PROGRAM = f"""
import adhex, adhex.torch, torch
from torch.fx.experimental.proxy_tensor import make_fx
with adhex.Cluster(threads=1) as cluster:
    maps = adhex.torch.activation_maps({job("forward")!r}, ["sigma_l"], cluster)
    mean = lambda sigma: maps(sigma).mean()
    first, second = (torch.tensor(value, dtype=torch.float64) for value in (0.3, 0.15))
    right = float(mean(second))
    try:
        found = float((mean if {CONTROL} else make_fx(mean)(first))(second))
    except Exception:
        assert not {CONTROL}
        found = right
    print(right, found)
"""

pythons = sys.executable, "/usr/bin/python3"
python = next(
    one
    for one in pythons
    if subprocess.run([one, "-c", "import torch"], capture_output=True).returncode == 0
)
right, found = map(float, subprocess.check_output([python, "-c", PROGRAM], text=True).split()[-2:])
end(
    19,
    found != right and f"the trace gives a mean time of {found:.2f} ms for {right:.2f}",
    "no wrong value",
)
