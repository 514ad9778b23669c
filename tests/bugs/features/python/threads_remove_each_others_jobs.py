"""Six threads take gradients of one JAX function of four beats. Each must get the gradient, and
no job may be left. With `control` there are four threads, so that at most 16 jobs pause."""

import gc
import threading
import time

import adhex
import adhex.jax
import jax
from cases.audit.kit import CONTROL, paced, until, verdict
from cases.harness.cluster import cluster

jax.config.update("jax_enable_x64", True)
with cluster(3) as c:
    shared = adhex.Cluster(c.dir / "cluster.toml")

    def function():
        return adhex.jax.activation_maps(
            paced((24, 16, 4), 2000, beats=4), ["sigma_l"], shared, unreached=0.0
        )

    def gradient(maps):
        return float(jax.grad(lambda sigma: maps(sigma).sum())(0.3))

    right, answers, end = gradient(function()), [], time.monotonic() + 60

    def work(maps):
        try:
            answers.append(gradient(maps))
        except Exception as error:
            answers.append(repr(error))

    for gap in 3 * [0.02, 0.05, 0.1, 0.2]:
        maps = function()  # a new one, since one that has lost a pause seldom pauses again
        threads = [threading.Thread(target=work, args=(maps,)) for _ in range(4 if CONTROL else 6)]
        for thread in threads:
            thread.start()
            time.sleep(gap)
        for thread in threads:
            thread.join()
        if time.monotonic() > end or any(answer != right for answer in answers):
            break
    del maps
    jax.clear_caches()
    gc.collect()
    until(lambda: not shared.status()["jobs"], 30, 0.5)
    left = sum(
        queue[key]
        for queue in shared.status()["queues"]
        for key in ("queued", "running", "held", "released")
    )
    shared.close()
bad = [answer for answer in answers if answer != right]
verdict(
    "; ".join(
        [f"{len(bad)} of {len(answers)} calls gave {sorted(set(map(str, bad)))}"] * bool(bad)
        + [f"{left} jobs are left on the cluster"] * bool(left)
    ),
    f"{len(answers)} calls gave the gradient, and left nothing",
)
