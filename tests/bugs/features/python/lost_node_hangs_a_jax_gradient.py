"""A machine dies for good while `jax.grad` downloads the maps of its paused job. The gradient
must still come, from the other four.

The caller is held up for a second in mid-download, as a slow link or a larger map would hold it
up. With `control` no machine dies. Needs the package adhex, and JAX."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import adhex
from cases.core.kit import CONTROL, state_of
from cases.harness.cluster import cluster
from cases.recovery.tools import all_up, job, now, restart, status, verdict

CALLER = """
import sys, adhex, adhex.jax, jax, jax.numpy as jnp, numpy as np

jax.config.update("jax_enable_x64", True)
job = adhex.Job(
    {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": [192, 128, 64], "spacing": 0.25, "blocks": [6, 4, 2]},
        "time": {"dt": 0.05, "steps": 80, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [
            {
                "observed": 1.0,
                "stimulus": [
                    {"center": [8, 8, 8], "radius": 2, "duration": 2, "amplitude": 0.5}
                ],
            }
        ],
    }
)
maps = adhex.jax.activation_maps(job, ["sigma_l"], adhex.Cluster(sys.argv[1]))
print(repr(float(jax.grad(lambda sigma: maps(sigma).mean())(0.3))))
"""


def call(c):
    return subprocess.Popen(
        [sys.executable, "-c", CALLER, c.dir / "cluster.toml"],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def downloading(client, id, caller):
    """The job's status, once it has paused and its caller has begun its download's threads."""

    def threads():
        return len(os.listdir(f"/proc/{caller.pid}/task"))

    s = None
    while caller.poll() is None and not (s and s["phase"] == "forward" and s["nodes"]):
        with contextlib.suppress(adhex.Error):
            s = client.future(id).status()
        time.sleep(0.01)
    before = threads()
    while caller.poll() is None and threads() < before + 4:
        time.sleep(0.0005)
    return s


with cluster(5) as c:
    client = adhex.Cluster(str(c.dir / "cluster.toml"))
    began = now()
    calm, limit = float(call(c).communicate(timeout=100)[0]), 40 + 2 * (now() - began)
    for attempt in range(1, 5):
        id = (
            int(
                c.one("submit", job(c.root / "tiny.toml", "forward", (8, 8, 1), 8, (1, 1, 1)))["id"]
            )
            + 1
        )
        caller = call(c)
        try:
            s = downloading(client, id, caller)
            caller.send_signal(signal.SIGSTOP)
            victim = not CONTROL and max(n for n in s["nodes"] if n != s["leader"])
            if victim:
                c.kill(victim)
            time.sleep(1)
            caller.send_signal(signal.SIGCONT)
            out, err = caller.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            s = status(c, id)
            verdict(
                False,
                f"in try {attempt}, no gradient {limit:.0f} s after {victim} died. It is marked "
                f"{state_of(c, victim)}, "
                f"and the job is {s['state']} in epoch {s['epoch']} on {len(s['nodes'])} nodes, "
                f"and waits for {s['waits_for']!r}",
            )
        finally:
            caller.kill()
        assert float(out) == calm, err
        if victim:
            restart(c, victim)
            all_up(c)
verdict(True, "four gradients came, with the same bits")
