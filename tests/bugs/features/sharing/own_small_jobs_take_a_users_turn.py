"""Ana's job of hours fills the cluster. Bob runs a sweep of small jobs, one or two at a time, and
submits a job of 40 core-seconds. He holds fewer threads than Ana, and his job is far shorter, so it
must start within 90 s. With `control` he runs no sweep. Needs what harness/hosts.py needs."""

import os
import time

from cases.harness.hosts import lab, now
from cases.units.kit import CONTROL, end, seen, slab, start

with lab(3) as c:
    ana, bob = start(c, "100MiB", ["ana", "bob"])
    long, short, small = slab(c, 30000), slab(c, 40), slab(c, 5, (12, 12, 12), (1, 1, 1))
    first = c.submit(long, file=ana)
    assert (s := seen(c, first, lambda s: s["saved_step"], 60)) and len(s["nodes"]) == 3, s
    sweep = []

    def go_on_sweeping():
        """The next job comes when the last is half done."""
        s = c.status(sweep[-1]) if sweep else None
        if not CONTROL and (
            not sweep or (s and (s["fraction_done"] > 0.5 or s["state"] == "done"))
        ):
            sweep.append(c.submit(small, "--queue", "/sweep", file=bob))

    go_on_sweeping()
    id, began = c.submit(short, file=bob), now()
    s = c.status(id)
    while s["state"] == "queued" and now() < began + int(os.environ.get("PATIENCE", 90)):
        go_on_sweeping()
        time.sleep(0.2)
        s = c.status(id) or s
    took = now() - began
    assert s["state"] in ("queued", "running", "done"), s
end(
    "units-2",
    s["state"] == "queued",
    f"after {took:.0f} s and {len(sweep)} small jobs, Bob's job is {s['state']}: "
    f"{s['waits_for']!r}",
)
