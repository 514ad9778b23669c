"""The disks hold a gradient's result, but no step beside it, so it saves none and `status` says so.
Then another user submits a large job. Nothing fails. The gradient may keep its machines, or give
some back at a save, but it must not lose its work. With `control` the disks have room.
Needs what harness/hosts.py needs."""

import time

from cases.crowd.kit import dense_run, write
from cases.harness.hosts import lab, now, until
from cases.ledger.kit import sheet
from cases.units.kit import CONTROL, causes, done, end, leave_room

with lab(3, disk_mib=512) as c:
    for node in c.nodes:
        c.start(node, memory="2GiB")
    assert until(c.whole, 60), "the cluster did not start"
    for user in "ana", "bob":
        c.one("user", "add", user, "--out", c.root / f"{user}.toml")
    if not CONTROL:
        leave_room(c, 12)
    long = sheet(c.root / "a.toml", "gradient", (72, 72, 48), (3, 1, 1), 40000)
    id = c.submit(long, file=c.root / "ana.toml")
    s = until(lambda: (s := c.status(id)) and done(s) > 3000 and s, 60)
    assert s and not s["recoveries"] and (CONTROL or s["saved_step"] is None), s
    print(s["note"])
    c.submit(
        write(c.root / "b", dense_run([24, 24, 24], [1, 1, 1], 3000000)), file=c.root / "bob.toml"
    )
    furthest, lost, limit = 0, 0, now() + 3 * s["seconds"] + 25
    while now() < limit and lost < 1000 and s["state"] == "running":
        s = c.status(id) or s
        if s["stage"] != "loading":
            furthest = max(furthest, done(s))
            lost = max(lost, furthest - done(s))
        time.sleep(0.1)
    time.sleep(1)
    s = c.status(id) or s
    faults = [
        cause for cause in causes(s) if " gave " not in cause and " runs faster " not in cause
    ]
    assert not faults, faults
end(
    "units-1",
    lost >= 1000,
    f"with no fault, the job went back by {lost} of its {furthest} steps: {causes(s)}",
)
