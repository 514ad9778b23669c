"""Ana's job of hours fills the cluster, and Bob's job of hours waits for its turn. Cy then submits
a job of 40 core-seconds. A far shorter job need not wait for a turn to end, so it must start within
90 s. With `control` Bob submits nothing. Needs what harness/hosts.py needs."""

import os

from cases.harness.hosts import lab, now
from cases.units.kit import CONTROL, end, seen, slab, start

with lab(3) as c:
    ana, bob, cy = start(c, "100MiB", ["ana", "bob", "cy"])
    long, short = slab(c, 30000), slab(c, 40)
    first = c.submit(long, file=ana)
    assert (s := seen(c, first, lambda s: s["saved_step"], 60)) and len(s["nodes"]) == 3, s
    if not CONTROL:
        second = c.submit(long, file=bob)
        assert (s := seen(c, second, lambda s: s["waits_for"], 20)) and not s["nodes"], s
    id, began = c.submit(short, file=cy), now()
    s = seen(c, id, lambda s: s["state"] != "queued", int(os.environ.get("PATIENCE", 90)))
    took, last = now() - began, c.status(id)
    assert not s or s["state"] in ("running", "done"), s
end(
    "units-3", not s, f"after {took:.0f} s, the short job is {last['state']}: {last['waits_for']!r}"
)
