"""A cluster is made with --dns. Its three listed machines are replaced in turn, as the manual says:
the old --name, an empty folder, and the new --address. Later the old machines, with empty disks,
are added as the manual says, with no --name. Users must still get their own results, or at least a
warning of a fork. With `control`, the old machines are added under new names."""

import time

from cases.porters.kit import CONTROL, fleet, job, until, verdict

with fleet() as c:
    for host in c.nodes:
        c.start(host)
    assert c.calm(), c.said()
    id = c.submit(job(c.root / "job"))
    bits = c.result(id)["bits"]
    for host in c.nodes:
        c.destroy(host)
        ip = c.ip[c.add_host(new := f"new{host}")]
        c.start(new, name=host, address=ip)
        assert until(lambda n=new, ip=ip: c.node(n).get("address") == f"{ip}:7460", 60), c.said()
        assert c.calm(), c.said()
    assert c.result(id)["bits"] == bits
    for host in c.nodes:
        c.start(host, name=f"again-{host}" if CONTROL else None)
    time.sleep(45)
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
