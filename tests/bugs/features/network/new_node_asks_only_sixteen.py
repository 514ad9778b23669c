"""Sixteen of the twenty machines that cluster.toml lists are retired as the manual says. Four of
the listed ones run on, so a new node must find the cluster. With `control` fifteen are retired."""

import signal

from cases.harness.hosts import lab, until
from cases.network.net import CONTROL, start, states, up, verdict

with lab(20) as c:
    up(c)
    count = 15 if CONTROL else 16
    old, kept = c.nodes[:count], c.nodes[count:]
    for node in old:
        c.one("cluster", "drain", node)
    assert until(
        lambda: (
            (s := c.status())
            and set(s["keepers"]) <= set(kept)
            and sum("drained" in n["note"] for n in s["nodes"]) == count
        ),
        120,
    ), c.status()
    c.kill(*old, number=signal.SIGTERM)
    for node in old:
        c.one("cluster", "forget", node)
    assert until(c.status, 30)
    start(c, c.add_host("new"))
    good = until(lambda: (states(c) or {}).get("new") == "up", 40)
    verdict(
        good,
        f"the new node is {states(c).get('new', 'unknown after 40 s')}; its log ends "
        f"{c.log('new').strip()[-90:]!r}",
    )
