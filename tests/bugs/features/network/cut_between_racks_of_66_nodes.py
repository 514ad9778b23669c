"""Of 66 machines, a job takes 25. The link between two racks of about 30 is cut. The five keepers
are in a third place, and reach both. Either rack could hold the job alone. It must save a later
step within 100 s, and not be placed across the cut again and again: over five times.

With `control` there are 64 machines, and the same cut."""

import time

from cases.harness.hosts import lab, now, until
from cases.tracks.kit import CONTROL, quick_disks, running, submit_spread, tissue, verdict


def fix_neighbours(c):
    """All namespaces share one ARP table, which is small by default."""
    mac = {host: f"02:00:00:00:00:{n + 1:02x}" for n, host in enumerate(c.ip)}
    entries = "".join(f"neigh replace {c.ip[h]} lladdr {mac[h]} dev st0\n" for h in c.ip)
    for host in c.ip:
        c.on(host, "ip", "-batch", "-", text=f"link set st0 address {mac[host]}\n{entries}")


with lab(64 if CONTROL else 66) as c:
    fix_neighbours(c)
    quick_disks(c)
    keepers = c.up()["keepers"]
    rest = [n for n in c.nodes if n not in keepers]
    id = submit_spread(c, tissue(c.root / "job.json", [80, 80, 1], [5, 5, 1], 5_000_000), 25)
    assert until(lambda: running(c, id)["saved_step"], 60)
    c.cut(rest[:30], rest[30:])
    began = now()
    time.sleep(1)
    step = running(c, id)["step"]
    went_on = until(lambda: ((c.status(id) or {}).get("saved_step") or 0) > step, 100, 1)
    whole = c.one("status")
    [job] = whole["jobs"]
    verdict(
        "tracks-5",
        went_on and job["epoch"] <= 7,
        f"{now() - began:.0f} s after the cut at step {step}, the job has saved step "
        f"{job['saved_step']}, and is in epoch {job['epoch']} on {len(job['nodes'])} nodes. status "
        f"names {sum('reach each other' in w for w in whole['warnings'])} cut pairs",
    )
