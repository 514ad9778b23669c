"""A cluster is made with --dns, and all its listed machines are replaced as the manual says. Then
all its nodes get a notice of two minutes, and a user fetches a result while there is time.
With `drain`, they are all drained instead. With `control`, the listed machines are not replaced."""

import signal
import sys

from cases.porters.kit import CONTROL, fleet, job, until, verdict

with fleet() as c:
    for host in c.nodes if CONTROL else [*c.nodes, "a", "b", "d"]:
        c.start(host, notice=120)
    assert c.calm(), c.said()
    id = c.submit(job(c.root / "job"))
    bits = c.result(id)["bits"]
    for host in [] if CONTROL else c.nodes:
        c.retire(host)
        assert c.calm(), c.said()
    assert c.result(id)["bits"] == bits
    for host in c.living():
        if "drain" in sys.argv:
            c.one("cluster", "drain", c.name(host))
        else:
            c.running[host].send_signal(signal.SIGTERM)
    assert until(lambda: all(c.node(h).get("state") == "draining" for h in c.living()), 30)
    got = c.result(id, limit=60)
    seen = f"`result` ended with {got['rc']}: {got['err'].splitlines()[-1:]}"
    verdict(got.get("bits") == bits, f"{seen}, and `status` gave {c.said()}")
