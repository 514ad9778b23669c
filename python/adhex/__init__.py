"""Exact gradients of grid simulations, across many machines.

    with adhex.Cluster(nodes=4) as cluster:
        result = cluster.run("job.toml")
    print(result.loss, result.gradient("sigma_l"))

`adhex.jax` and `adhex.torch` make the activation maps a differentiable function.
"""

from . import _core
from ._cluster import Cluster, run
from ._errors import BadInputError, Error, RefusedError
from ._future import Future
from ._job import Job
from ._objective import Objective, value_and_grad
from ._result import Result

__version__ = _core.version

__all__ = [
    "BadInputError",
    "Cluster",
    "Error",
    "Future",
    "Job",
    "Objective",
    "RefusedError",
    "Result",
    "run",
    "value_and_grad",
]
