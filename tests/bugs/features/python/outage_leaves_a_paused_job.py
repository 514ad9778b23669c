"""All nodes pause for 7 s just as a JAX function gives up a paused job. The function must leave
nothing on the cluster. In the control they pause for 2 s."""

import gc
import os
import signal
import threading
import time

import adhex
import adhex.jax
import jax
from cases.bounds.kit import BALL, CONTROL
from cases.harness.cluster import cluster
from cases.known.kit import end

KEYS = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": [12, 10, 8], "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 200},
    "tissue": {"sigma_l": 0.25, "sigma_t": 0.1},
    "beat": [{"stimulus": [BALL]}],
}

jax.config.update("jax_enable_x64", True)
with cluster(3) as c, adhex.Cluster(c.dir / "cluster.toml") as client:
    maps = adhex.jax.activation_maps(adhex.Job(KEYS), ["sigma_t"], client, unreached=0.0)
    paused = jax.vjp(maps, 0.1)
    pids = [int(file.read_text()) for file in c.dir.glob("nodes/*/pid")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    thaw = threading.Timer(2 if CONTROL else 7, lambda: [os.kill(p, signal.SIGCONT) for p in pids])
    thaw.start()
    del maps, paused
    jax.clear_caches()
    gc.collect()
    thaw.join()
    time.sleep(30)
    left = [(job["id"], job["state"]) for job in client.status()["jobs"]]
end([f"{left} is left"] * bool(left), "nothing is left")
