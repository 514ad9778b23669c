"""Forty threads share a cluster, and 300 futures come back from a pickle. All must get their
results, and the user's command must still work. The control has 8 threads, and asks for the
futures by id."""

import collections
import os
import pickle
from concurrent.futures import ThreadPoolExecutor

import adhex
import numpy as np
from cases.clients.desk import CONTROL, scratch, small, verdict
from cases.harness.cluster import cluster

faults, BIG = [], (32, 32, 16)
with scratch(), adhex.Cluster() as local:

    def evaluate(seed):
        field = 0.25 + 0.05 * np.random.default_rng(seed).random(BIG)
        try:
            local.run(
                small(
                    BIG,
                    5.0,
                    accept="all",
                    grid={"blocks": [4, 4, 2]},
                    time={"steps": 40},
                    tissue={"sigma_l": field},
                )
            )
        except adhex.Error as error:
            return str(error)

    with ThreadPoolExecutor(8 if CONTROL else 40) as pool:
        errors = [error for error in pool.map(evaluate, range(160)) if error]
    if errors:
        faults.append(
            f"with 40 threads {len(errors)} of 160 runs fail: "
            f"{collections.Counter(errors).most_common(1)[0][0]}"
        )
del os.environ["TMPDIR"]

with cluster(3) as c:
    c.one("user", "add", "ana", "--out", c.root / "ana.toml")
    lab = adhex.Cluster(c.root / "ana.toml")
    sweep = [
        lab.submit(small(accept="all", time={"steps": 20}, tissue={"sigma_t": 0.1 + i * 1e-5}))
        for i in range(300)
    ]
    sweep = (
        [lab.future(future.id) for future in sweep]
        if CONTROL
        else pickle.loads(pickle.dumps(sweep))
    )
    for count, future in enumerate(sweep):  # One after the other.
        try:
            future.result(60)
        except adhex.Error as error:
            code = c("status", "--cluster", c.root / "ana.toml")[0]
            faults.append(
                f"unpickled future {count + 1} of 300 fails: {error}; her `adhex status` then "
                f"exits with {code}"
            )
            break
verdict(faults, "all runs and futures give their results")
