"""After one forward pass in PyTorch, a pool's forked workers each take a row of the Jacobian.
All must get theirs. The control takes the rows in one process. It needs PyTorch: in this Python,
or else in Debian's."""

import importlib.util
import multiprocessing
import os
import sys

import adhex
from cases.clients.desk import CONTROL, scratch, small, verdict

if not importlib.util.find_spec("torch") and sys.executable != "/usr/bin/python3":
    os.execv("/usr/bin/python3", ["/usr/bin/python3", *sys.argv])
torch = importlib.import_module("torch")
importlib.import_module("adhex.torch")


def row(i):
    try:
        return float(torch.autograd.grad(arrivals[i], sigma, retain_graph=True)[0])
    except adhex.Error as error:
        return f"{type(error).__name__}: {error}"


with scratch(), adhex.Cluster(threads=2) as local:
    maps = adhex.torch.activation_maps(
        small(accept="all", time={"steps": 20_000}), ["sigma_l"], local
    )
    sigma, rows = torch.tensor(0.3, dtype=torch.float64, requires_grad=True), []
    for _ in range(5):
        arrivals = maps(sigma)[0, -2:, -1, -1]
        if CONTROL:
            rows += map(row, range(2))
        else:
            with multiprocessing.get_context("fork").Pool(2) as pool:
                rows += pool.map(row, range(2), 1)
    right = [row(0), row(1)] * 5
bad = [found for found, wanted in zip(rows, right, strict=False) if found != wanted]
verdict([f"{len(bad)} of 10 rows in 5 pools give {bad[0]}"] if bad else [], "all rows are right")
