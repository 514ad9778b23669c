"""Ana's job saves every 20,000 steps, on disks that take a second for each sync. Bob submits a
large job while a save of hers is being written, so hers gives back a machine. It must do so at a
save, and lose no work. With `control` Bob submits while nothing is being written. Needs what
harness/hosts.py needs."""

import json

from cases.harness.hosts import lab
from cases.units.kit import CONTROL, end, seen, slab, start

EVERY = 20000

with lab(3, shim=True) as c:
    ana, bob = start(c, "1GiB", ["ana", "bob"])
    long, other = slab(c, 2000, (72, 48, 32)), slab(c, 300, (24, 24, 24), (1, 1, 1))
    long.write_text(json.dumps(json.loads(long.read_text()) | {"resources": {"save_every": EVERY}}))
    id = c.submit(long, file=ana)
    assert (s := seen(c, id, lambda s: s["step"] > EVERY / 2, 60)) and len(s["nodes"]) == 3, s
    for node in c.nodes:
        c.fail(node, "fsync", wait_ms=1000)
    s = seen(c, id, lambda s: s["saved_step"] if CONTROL else s["step"] > EVERY, 60)
    c.submit(other, file=bob)
    assert s and (CONTROL or not c.status(id)["saved_step"]), "the save was over too soon"
    s = seen(c, id, lambda s: s["recoveries"], 30)
    assert s and "gave back" in s["recoveries"][0]["cause"], s
    stop = s["recoveries"][0]
lost = stop["step"] - (stop["saved_step"] or 0)
end("units-7", lost > 0, f"{stop['cause']!r} at step {stop['step']}, and went back by {lost} steps")
