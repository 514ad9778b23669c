"""Three machines are stopped. h0 and h1 come back with their disks at new addresses, which they get
as --address. h2 is still where cluster.toml lists it, and hears from both. The cluster must
restart. With `replaced`, h1 comes back with an empty disk. With `control` only h0 moves."""

import sys

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL
from cases.records.keepers import conclude, finish, missing, start, stop_with_best_copy_on, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    stop_with_best_copy_on(c, "h0")
    c.start("h2")
    for name in ("h0", "h1"):
        host = name if CONTROL and name == "h1" else c.add_host(f"{name}new")
        if host != name and not (name == "h1" and "replaced" in sys.argv):
            c.data(name).rename(c.data(host))
        c.start(host, name=name)
    if not until(c.status, 90):
        conclude(f"nothing is served after 90 s: {why(c)}", "")
    conclude(missing(c, jobs), "it has restarted")
