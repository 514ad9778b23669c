"""Eight jobs go to one empty queue at once, from a client whose link has 4 Mbit/s for the first 45
s. Each has inputs of 16 MiB and a result of 8, and the disks hold about 85 MiB. The first must end.
In the control the link is quick. Needs what harness/hosts.py needs, and tc."""

import time

import numpy as np
from cases.bounds.kit import forward
from cases.harness.hosts import lab, until
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL

SHAPE, TISSUE = [128, 128, 32], {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6}


def write_job(number):
    rng = np.random.default_rng(number)
    for name, value in TISSUE.items():
        np.save(c.root / f"{name}{number}.npy", value * rng.uniform(0.9, 1, SHAPE))
    tissue = {name: f"{name}{number}.npy" for name in TISSUE}
    return forward(c.root / f"job{number}.json", SHAPE, 2, blocks=(4, 4, 1), tissue=tissue)


with lab(3, disk_mib=512) as c:
    c.up()
    for node in c.nodes:
        c.fill(node, 60)
    jobs = [write_job(number) for number in range(8)]
    time.sleep(13)  # Until the nodes have told of their room.
    if not CONTROL:
        c.on(
            "cb",
            *[
                "tc",
                "qdisc",
                "add",
                "dev",
                "st0",
                "root",
                "tbf",
                "rate",
                "4mbit",
                "burst",
                "64kb",
                "latency",
                "200ms",
            ],
        )
    submits = [c.spawn("submit", job, at="cb") for job in jobs]
    if not CONTROL:
        time.sleep(45)
        c.on("cb", *["tc", "qdisc", "del", "dev", "st0", "root"])
    ended = until(lambda: [line for line in c("results")["out"] if "id" in line], 70, 1)
    status, waiting = until(c.status, 30), [submit for submit in submits if submit.poll() is None]
    first = c.status(1) or {}
    for submit in waiting:
        submit.kill()
verdict(
    ended,
    f"{len(ended or [])} jobs had ended, {len(status['jobs'])} are confirmed and unfinished, and "
    f"{len(waiting)} submissions wait. Job 1: {first.get('waits_for') or first.get('note')}. The "
    "nodes' "
    f"notes: {[node['note'][:40] for node in status['nodes']]}",
)
