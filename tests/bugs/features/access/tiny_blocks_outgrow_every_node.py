"""A job of 1,331 cells, with one block for each, and 8 steps between exchanges. The nodes have
400 MiB for jobs, on machines of 512 MiB."""

import time

from cases.access.lab import can_work, small_machines, start_again, user, verdict
from cases.harness.cluster import cluster, job

with cluster(3, memory="400MiB") as c, small_machines(c, 512) as killed:
    ana, ben = user(c, "ana"), user(c, "ben")
    file = job(
        c.root / "job.toml", kind="forward", shape=(11, 11, 11), blocks=(11, 11, 11), steps=32
    )
    file.write_text(
        file.read_text()
        .replace("observed=10.0\n", "")
        .replace("[time]\n", "[time]\nround_steps=8\n")
    )
    code, lines = c("submit", file, *ana)
    end = time.time() + 60
    while (
        code == 0
        and not killed
        and time.time() < end
        and not (c("status", lines[-1]["id"], *ana, limit=10)[1] or [{}])[-1].get("released")
    ):
        time.sleep(0.5)
    for _ in range(2 * bool(killed)):
        time.sleep(15)
        start_again(c)
    works = can_work(c, ben)
verdict(
    "tiny_blocks_outgrow_every_node",
    (killed or not works)
    and f"nodes pass 512 MiB and are killed: {killed}, with two restarts; another user "
    f"{'can' if works else 'cannot'} work",
    "no node passes its memory",
)
