"""A cluster is made with --dns. Its three listed machines are replaced in turn, as the manual says.
Later the old machines boot with empty disks and their old unit, so with --name. They wait. Then the
cluster's nodes are stopped for 15 s, as for an upgrade. Users must still get their own results, or
at least a warning of a fork.

With `control` the cluster is not stopped. With `address` it is not either, but the old machines are
given their IP numbers as --address. With `retired` the listed machines were drained and forgotten,
their heirs named themselves, and the old ones come back with no --name."""

import signal
import sys
import time

from cases.porters.kit import CONTROL, fleet, job, until, verdict

RETIRED, ADDRESS = "retired" in sys.argv, "address" in sys.argv

with fleet() as c:
    for host in c.nodes:
        c.start(host)
    assert c.calm(), c.said()
    id = c.submit(job(c.root / "job"))
    bits = c.result(id)["bits"]
    heirs = [f"new{host}" for host in c.nodes]
    for host, new in zip(c.nodes, heirs, strict=True):
        ip = c.ip[c.add_host(new)]
        if RETIRED:
            c.start(new)
            assert c.calm(), c.said()
            c.retire(host)
            c.destroy(host)
        else:
            c.destroy(host)
            c.start(new, name=host, address=ip)
        assert until(lambda n=new, ip=ip: c.node(n).get("address") == f"{ip}:7460", 60), c.said()
        assert c.calm(), c.said()
    for host in c.nodes:
        c.start(host, name=None if RETIRED else host, address=c.ip[host] if ADDRESS else None)
    time.sleep(10)
    if not (CONTROL or ADDRESS or RETIRED):
        assert c.result(id)["bits"] == bits
        c.kill(*heirs, number=signal.SIGTERM)
        time.sleep(15)
        for host in heirs:
            c.start(host)
    time.sleep(35)
    first = c.result(id)
    other = c.one("submit", job(c.root / "other", seed=2))
    second = c.result(id)
    verdict(
        (first.get("bits") == second.get("bits") == bits and other["id"] != id)
        or "forked" in c.said(),
        f"`result {id}` exited with {first['rc']}. Another job got id {other['id']}, saved: "
        f"{other['saved']}. `result {id}` then exited with {second['rc']}, with its own bits: "
        f"{second.get('bits') == bits}. `status` gave {c.said()}",
    )
