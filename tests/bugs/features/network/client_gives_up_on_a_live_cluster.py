"""Six of the nine machines that cluster.toml lists are retired as the manual says, and switched
off. Three of the listed ones run on, so clients must find the cluster. With `control` the
retired machines stay on, and refuse connections."""

import signal

from cases.harness.hosts import job, lab, until
from cases.network.net import CONTROL, rest, up, verdict

with lab(9) as c:
    up(c)
    old, kept = c.nodes[:6], c.nodes[6:]
    for node in old:
        c.one("cluster", "drain", node)
    assert until(
        lambda: (
            (s := c.status())
            and sorted(s["keepers"]) == kept
            and sum("drained" in n["note"] for n in s["nodes"]) == 6
        ),
        120,
    ), c.status()
    c.kill(*old, number=signal.SIGTERM)
    for node in old:
        c.one("cluster", "forget", node)
    assert until(lambda: c.whole(kept), 30)
    if not CONTROL:
        c.cut(old, rest(c, *old))
    replies = [c("status"), c("submit", job(c.root / "job"))]
    verdict(
        all(r["rc"] == 0 for r in replies),
        f"status and submit exit with {[r['rc'] for r in replies]}: "
        f"{replies[1]['err'].strip().splitlines()[-1:]}",
    )
