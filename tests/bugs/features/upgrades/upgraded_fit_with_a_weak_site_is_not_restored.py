"""A fit with a weak stimulus is submitted to 0.4.0, and the cluster is upgraded. The new release
searches twice, and archives a state of the trust that follows. Then every machine is lost. After
`restore --archive` the fit must give its result. In `control` the new release begins the fit."""

import contextlib
import json

import numpy as np
from cases.operator.ops import old_program
from cases.vault.kit import ADHEX, CONTROL, conclude, lab, until


def write(kind, sigma, amplitude, **more):
    sites = [([3, 3, 0], 2, 0.5), ([12, 10, 0], 0.6, amplitude)]
    stimuli = [
        {"center": at, "radius": radius, "duration": 2, "amplitude": size, "pinned": True}
        for at, radius, size in sites
    ]
    keys = {
        "kind": kind,
        "accept": ["all"],
        "grid": {"shape": [48, 48, 1], "spacing": 0.4, "blocks": [1, 1, 1]},
        "time": {"duration": 80, "dt": 0.01, "dense": True},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": stimuli} | ({"observed": "times.npy"} if more else {})],
    }
    (c.root / "job.json").write_text(json.dumps(keys | more))
    return c.root / "job.json"


def has_both_searches():
    with contextlib.suppress(OSError):
        entries = c.archive.glob("cluster/*/*/progress*.entry")
        return any(b"weak.agreed" in entry.read_bytes() for entry in entries)


with lab(program=ADHEX if CONTROL else old_program("829d7477")) as c:
    c.one("result", c.submit(write("forward", 0.4, 1.5)), "--out", c.root / "truth")
    times = np.load(c.root / "truth/activation_0.npy")
    np.save(c.root / "times.npy", times + np.random.default_rng(0).normal(0, 0.5, times.shape))
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 25}
    id = c.submit(write("fit", 0.15, 0.8, fit=fit))
    c.stop()
    c.program = ADHEX
    c.start()
    assert until(has_both_searches, 200, 0.02), c.status(id)
    c.destroy()
    assert not any(name.startswith("result") for name in c.entries(id)), "it ended too soon"
    c.start()
    assert c.records("restore", "--archive")[0] == 0
    c.whole()
    got = c.result(id)
conclude(got.startswith("exit") and got, "the restored fit gave its result")
