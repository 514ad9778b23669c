"""Of three machines, one has named itself. Its disk is replaced while the cluster runs, so it comes
back under a new name. Its old name is silent, and must lose its seat after 10 s. A minute later
another keeper dies, and the cluster must go on. With `control`, another machine comes instead."""

import time

from cases.porters.kit import CONTROL, fleet, job, until, verdict

with fleet() as c:
    for host in [*c.nodes, "added"]:
        c.start(host)
    assert c.calm(), c.said()
    id = c.submit(job(c.root / "job"))
    bits = c.result(id)["bits"]
    c.retire("h2")
    assert c.calm(), c.said()
    c.destroy("added")
    c.start(new := "other" if CONTROL else "added")
    assert until(lambda: c.node(new).get("state") == "up", 60), c.said()
    time.sleep(60)
    before = c.said()
    c.kill("h1")
    served = c.result(id, limit=45).get("bits") == bits
    verdict(served, f"after a minute: {before}. Without h1 the result was served: {served}")
