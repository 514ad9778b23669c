"""A node crashes while `jax.grad` fetches the maps of a paused job, and stays down. In the
control it is started again at once."""

import signal
import subprocess
import sys
import time

import adhex
from cases.harness.cluster import cluster
from cases.store.shop import CONTROL, verdict

PATIENCE = 150
CALLER = """
import sys, adhex, adhex.jax, jax, numpy as np

jax.config.update("jax_enable_x64", True)
job = adhex.Job(
    {
        "kind": "gradient",
        "accept": ["unreached-tissue"],
        "grid": {"shape": [32, 32, 32], "spacing": 0.25, "blocks": [8, 8, 8]},
        "time": {"dt": 0.03, "steps": 100},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [
            {
                "observed": 2.0,
                "stimulus": [
                    {"center": [1, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5}
                ],
            }
        ],
    }
)
maps = adhex.jax.activation_maps(job, ["sigma_l"], adhex.Cluster(sys.argv[1]))
print(jax.grad(lambda sigma: maps(sigma)[0].mean())(0.3))
"""

with cluster(4) as c:
    watcher = adhex.Cluster(c.dir / "cluster.toml")
    caller = subprocess.Popen(
        [sys.executable, "-c", CALLER, c.dir / "cluster.toml"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        while not (
            paused := [
                job for job in watcher.status()["jobs"] if job.get("waits_for") == "its cotangent"
            ]
        ):
            assert caller.poll() is None, caller.communicate()
        victim = max(paused[0]["nodes"])
        caller.send_signal(signal.SIGSTOP)  # For a moment, as if the maps were large.
        c.kill(victim)
        time.sleep(1)
        caller.send_signal(signal.SIGCONT)
        if CONTROL:
            c.one("cluster", "restart-node", victim, "--dir", c.dir)
        since = time.time()
        try:
            out, err = caller.communicate(timeout=PATIENCE)
            failure = (
                caller.returncode and f"the caller exits with {caller.returncode}: {err[-200:]}"
            )
        except subprocess.TimeoutExpired:
            job = watcher.status()["jobs"][0]
            failure = (
                f"the caller still waits {PATIENCE} s after {victim} crashed. Its job is "
                f"{job['state']} in epoch {job.get('epoch')}, and waits for "
                f"{job.get('waits_for')}"
            )
    finally:
        caller.kill()
verdict(
    "gradient_hangs_after_one_crash",
    failure,
    failure or f"the gradient {out.strip()} came {time.time() - since:.0f} s after the crash",
)
