"""A user's Python program, which the load runs as it does the command. It needs NumPy and adhex.

`differentiate` takes the two passes as adhex.jax and adhex.torch do, and prints the arrays' hashes.
`attend` waits for a job of `Cluster.run` until it is killed.
"""

import argparse
import hashlib
import json
import time

import adhex
import numpy as np
from adhex._simulations import ActivationMaps


def differentiate(job: adhex.Job, cluster: adhex.Cluster, seconds: float | None) -> object:
    """Without `seconds` between the passes, the gradient is a whole job that never paused."""
    maps = ActivationMaps(job, ["sigma_l"], cluster, unreached=0)
    fields = np.random.default_rng(0).uniform(0.25, 0.3, (1, *maps.shape[1:]))
    if seconds is None:
        times, tickets = maps.forward(fields), np.zeros((), np.int32)
    else:
        times, tickets = maps.begin(fields)
        time.sleep(seconds)
    gradient = maps.backward(fields, tickets, times - 1)
    assert gradient.any()
    return {
        "hashes": [hashlib.sha256(array.tobytes()).hexdigest() for array in (times, gradient)],
        "resumed": seconds is not None and maps._backoff.is_due(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verb", choices=["differentiate", "attend"])
    parser.add_argument("job", type=adhex.Job.load)
    parser.add_argument("--pause", type=float)
    parser.add_argument("--cluster", help="by default a temporary one")
    parser.add_argument("--json", action="store_true", help="it prints nothing else")
    options = parser.parse_args()
    with adhex.Cluster(options.cluster) if options.cluster else adhex.Cluster(threads=1) as cluster:
        if options.verb == "attend":
            cluster.run(options.job.replace(time={"steps": 10_000_000}))
        else:
            print(json.dumps(differentiate(options.job, cluster, options.pause)))


if __name__ == "__main__":
    main()
