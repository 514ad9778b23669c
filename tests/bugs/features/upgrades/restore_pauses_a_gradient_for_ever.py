"""A backup is taken during the forward pass of a JAX gradient, and is restored during its backward
pass. The job is in the backup, so the caller must get its gradient, or an error. `control` takes
the backup during the backward pass."""

import os
import sys
import threading
import time

import adhex
import adhex.jax
import jax
import jax.numpy as jnp
import numpy as np
from cases.harness.cluster import cluster

CONTROL = "control" in sys.argv
os.environ["ADHEX_ACCEPT"] = "all"
jax.config.update("jax_enable_x64", True)
SHAPE = (48, 40, 24)
JOB = {
    "kind": "forward",
    "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [3, 1, 1]},
    "time": {"dt": 0.01, "steps": 6000, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"stimulus": [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}],
}

with cluster() as c:
    maps = adhex.jax.activation_maps(JOB, ["sigma_l"], adhex.Cluster(c.dir / "cluster.toml"))
    answers = []

    def call():
        try:
            answers.append(np.asarray(jax.grad(lambda s: maps(s).mean())(jnp.full(SHAPE, 0.3))))
        except Exception as error:
            answers.append(error)

    def reach(phase):
        while (c("status", 1)[1] or [{}])[-1].get("phase") != phase:
            assert not answers, answers
            time.sleep(0.05)

    caller = threading.Thread(target=call, daemon=True)
    caller.start()
    backup, data = c.root / "records.bak", c.data("n0")
    reach("reverse" if CONTROL else "forward")
    c.one("records", "backup", backup, "--data", data)
    reach("reverse")
    c.one("records", "restore", backup, "--data", data)
    paused, end = 0, time.time() + 600
    while caller.is_alive() and paused < 60 and time.time() < end:
        caller.join(1)
        status = (c("status", 1)[1] or [{}])[-1]
        paused = paused + 1 if status.get("waits_for") == "its cotangent" else 0
    assert answers or paused, status

name = "restore_pauses_a_gradient_for_ever"
if answers:
    print(f"{name} holds: the caller got {type(answers[0]).__name__}", flush=True)
else:
    print(f"{name} FAILS: the job has waited for 60 s for its cotangent, and its caller for it")
sys.stdout.flush()
os._exit(not answers)
