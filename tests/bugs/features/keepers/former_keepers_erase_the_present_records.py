"""Of five machines, h1 breaks down, and later h2 loses its disk. Each is replaced as a keeper, and
two jobs are saved. All are then switched off. h1 is mended, h2 gets an empty disk, and h0 comes
back from a snapshot that is older than all that. Those three start first, and serve their old
records. Of the keepers h0, h3 and h4, only one has an old disk, so the jobs must be there once h3
and h4 are on. With `control`, h0 keeps its disk."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL
from cases.records.keepers import conclude, finish, missing, roll_back, snapshot, start, why


def is_calm_without(*gone):
    s = c.status()
    return (
        s
        and len(set(s["keepers"]) - set(gone)) == len(s["keepers"]) == 3
        and all("false suspicions" in w for w in s["warnings"])
    )


with lab(5) as c:
    assert start(c)["keepers"] == ["h0", "h1", "h2"]
    snapshot(c, "h0")
    c.kill("h1")
    assert until(lambda: is_calm_without("h1"), 90), c.status()
    c.kill("h2")
    shutil.rmtree(c.data("h2"))
    assert until(lambda: is_calm_without("h1", "h2"), 90), c.status()
    jobs = [finish(c, 1), finish(c, 2)]
    time.sleep(5)
    assert until(lambda: is_calm_without("h1", "h2"), 90), c.status()
    c.kill(*c.nodes)
    if not CONTROL:
        roll_back(c, "h0")
    for node in ("h0", "h1", "h2"):
        c.start(node)
    assert CONTROL or until(c.status, 60), why(c)
    for node in ("h3", "h4"):
        c.start(node)
    time.sleep(25)
    conclude(
        missing(c, jobs) if until(c.status, 60) else f"nothing is served: {why(c)}",
        "both jobs are there",
    )
