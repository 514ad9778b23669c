"""A beat has two sites, given with their true places and starts. A fit to its signals from a fast
guess must find the conductivity. The control pins the sites."""

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere, verdict


def job(kind, scale, **beat):
    sites = [sphere(*at, radius=2) for at in ((5, 5), (16, 15))]
    return adhex.Job(
        {
            "kind": kind,
            "grid": {"shape": [41, 41, 1], "spacing": 0.5},
            "time": {"duration": 90, "trace_interval": 1},
            "tissue": {"sigma_l": 0.6 * scale, "sigma_t": 0.4 * scale},
            "signals": {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]},
            "beat": [{"stimulus": sites, **beat}],
        }
    )


search = {"parameters": ["scale"], "bounds": {"scale": [0.15, 2]}}
with folder(), adhex.Cluster(threads=1) as cluster:
    clean = cluster.run(job("forward", 0.45)).signals()
    seen = np.random.default_rng(2).normal(clean, 0.05 * clean.std())
    fit = job("fit", 1, observed_signals=seen).replace(fit=search | {"pinned": CONTROL})
    found = cluster.run(fit)
off, trust = np.median(found["sigma_l"]) / 0.27 - 1, np.median(found["trust"])
verdict(abs(off) < 0.08, f"{off:+.0%} at trust {trust:.2f}: {found.info['verdict'][:60]}")
