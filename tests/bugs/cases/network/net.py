"""What these cases share: harness/hosts.py, with nodes of several threads and jobs that span
them. They need root."""

import subprocess
import sys
import time
from pathlib import Path

from cases.harness.hosts import ADHEX, now, until

CONTROL = "control" in sys.argv[1:]
ENDED = ("done", "refused", "cancelled")


def start(c, host, name=None, address=True, threads=1, memory="1GiB", env=None, program=ADHEX):
    """With address=None the node takes the one that cluster.toml lists."""
    where = [] if address is None else ["--address", c.ip[host] if address is True else address]
    words = [
        *c.enter(host),
        "env",
        *[f"{k}={v}" for k, v in (env or {}).items()],
        program,
        "node",
        "--cluster",
        c.file,
        "--name",
        name or host,
        *where,
        "--data",
        c.data(host),
        "--threads",
        threads,
        "--memory",
        memory,
    ]
    with open(c.root / f"{host}.log", "a") as log:
        c.running[host] = subprocess.Popen(
            list(map(str, words)),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )


def up(c, **options):
    for node in c.nodes:
        start(c, node, **options)
    status = until(c.whole, 90)
    assert status, "the cluster did not start"
    return status


def plain(
    path, kind="gradient", shape=(64, 48, 32), blocks=(4, 2, 2), steps=1000, dense=True, more=""
):
    Path(path).write_text(
        f'kind="{kind}"\naccept=["coarse-grid","unreached-tissue"]\n[grid]\nshape={list(shape)}\n'
        f"spacing=0.25\nblocks={list(blocks)}\n"
        f"[time]\ndt=0.03\nsteps={steps}\ndense={str(dense).lower()}\n[tissue]\nsigma_l=0.3\n"
        f"sigma_t=0.1\n[[beat]]\n"
        + ("" if kind == "forward" else "observed=10.0\noffset=0\n")
        + f"stimulus=[{{center="
        f"{[(n - 1) / 8 for n in shape]},radius=1.2,duration=2,amplitude=0.5}}]\n{more}"
    )
    return path


def watch(c, id, test, limit):
    """The first status that passes the test or has ended, or else the last one."""
    end, last = now() + limit, None
    while now() < end:
        last = c.status(id) or last
        if last and (last["state"] in ENDED or test(last)):
            break
        time.sleep(0.2)
    return last


def brief(s):
    return s and {
        k: s[k]
        for k in ("state", "epoch", "phase", "step", "saved_step", "nodes", "waits_for", "reason")
        if s.get(k) not in (None, "")
    }


def states(c):
    return (s := c.status()) and {n["name"]: n["state"] for n in s["nodes"]}


def rest(c, *hosts):
    return [h for h in c.ip if h not in hosts]


def verdict(holds, words):
    print(f"{Path(sys.argv[0]).stem} {'holds' if holds else 'FAILS'}: {words}")
    sys.exit(0 if holds else 1)
