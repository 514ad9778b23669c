"""Other files fill the disks for 55 s as the forward pass of a JAX function ends. Long after they
have gone, a node crashes 3,000 steps into the backward pass. The job must go on from that pass.
In the control they are never filled. With `brief` they are full for 10 s, and with `resumed` the
forward pass has had a crash. Needs what harness/hosts.py needs."""

import errno
import hashlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import adhex
import adhex.jax
import jax
import numpy as np
from cases.harness.hosts import lab, sh, until
from cases.passes.kit import JOB, SHAPE, Watcher
from cases.residue.kit import CONTROL, now

FULL = 0 if CONTROL else 10 if "brief" in sys.argv else 55


def gradient(maps):
    times, vjp = jax.vjp(maps, np.full(SHAPE, 0.3))
    return np.asarray(vjp(np.ones(times.shape))[0])


def fill(c, seconds):
    """Others take all room that is freed meanwhile."""
    for node in c.nodes if seconds else []:
        c.fail(node, "write", errno.ENOSPC)
    time.sleep(seconds)
    for node in c.nodes:
        c.fail(node)


def seen(test):
    status = until(lambda: watcher.seen and test(watcher.seen[-1]) and watcher.seen[-1], 90, 0.005)
    assert status, watcher.seen[-1]
    return status


def crash(status):
    c.kill(node := min(status["nodes"], key=status["leader"].__eq__))
    c.start(node)


with lab(3, shim=True) as c:
    sh("ip", "addr", "add", "10.91.0.200/24", "dev", "stbr")
    c.up()
    maps = adhex.jax.activation_maps(adhex.Job(JOB), ["sigma_l"], adhex.Cluster(str(c.file)))
    (watcher := Watcher(str(c.file))).start()
    call = ThreadPoolExecutor().submit(gradient, maps)
    if "resumed" in sys.argv:
        crash(seen(lambda s: (s["saved_step"] or 0) >= 1536))
    seen(lambda s: (s["saved_step"] or 0) >= 2816)
    fill(c, FULL)
    freed = now()
    at = seen(lambda s: s["stage"] == "reverse" and 0 < s["step"] < 1000)
    since, first = now() - freed, len(watcher.seen)
    crash(at)
    bits = hashlib.sha1(call.result(150).tobytes()).hexdigest()[:8]
    watcher.over = True
    watcher.join()
holds = at["saved_phase"] == "reverse"
print(
    f"retries-2 {'holds' if holds else 'FAILS'}: {since:.0f} s after the room came back, job "
    f"{at['id']} (epoch {at['epoch']}) was at reverse step {at['step']}, and had saved "
    f"{at['saved_phase']} step {at['saved_step']}; forward steps seen after the crash: "
    f"{watcher.passes_behind(first, 4000)}; gradient {bits}"
)
sys.exit(not holds)
