"""A gradient of two blocks runs on two nodes of four. The link between just those two falls to
5 Mbit/s. The job must leave one of them, since two nodes are idle. With `control` all links of one
are slowed."""

from cases.harness.hosts import lab
from cases.links.kit import pace, up_on_quick_disks
from cases.network.net import CONTROL, plain, verdict, watch
from cases.remnants.links import narrow, narrow_between

with lab(4) as c:
    whole = up_on_quick_disks(c)
    id = c.submit(plain(c.root / "job.toml", "gradient", (96, 48, 32), (2, 1, 1), 400_000))
    calm, s = pace(c, id, 6)
    one, other = sorted(s["nodes"], key=lambda n: (n == whole["leader"], n in whole["keepers"]))
    narrow(c, one) if CONTROL else narrow_between(c, one, other)
    watch(c, id, lambda s: not {one, other} <= set(s["nodes"]), 90)
    steps, s = pace(c, id, 10)
    verdict(
        not {one, other} <= set(s["nodes"]),
        f"it was on {one} and {other}, and is on {s['nodes']} at {steps / calm:.0%} of its pace",
    )
