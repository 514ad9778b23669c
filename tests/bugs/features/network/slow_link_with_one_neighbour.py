"""A gradient of two blocks runs on two nodes of four. The network of one of them, which is not the
leader, falls to 5 Mbit/s. The job must leave it, since two sound nodes are idle.

With `control` no network is slowed."""

from cases.harness.hosts import lab, sh
from cases.links.kit import judge_pace, pace, up_on_quick_disks
from cases.network.net import CONTROL, plain

SLOW = ["root", "tbf", "rate", "5mbit", "burst", "32k", "latency", "200ms"]

with lab(4) as c:
    whole = up_on_quick_disks(c)
    id = c.submit(plain(c.root / "job.toml", "gradient", (96, 48, 32), (2, 1, 1), 400_000))
    calm, s = pace(c, id, 6)
    node = min(s["nodes"], key=lambda n: (n == whole["leader"], n in whole["keepers"]))
    if not CONTROL:
        c.on(node, "tc", "qdisc", "add", "dev", "st0", *SLOW)
        sh("tc", "qdisc", "add", "dev", f"stv{node}", *SLOW)
    judge_pace(c, id, calm, node)
