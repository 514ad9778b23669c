"""The operator restores a backup on a keeper that happens to be cut off. That has no effect on
the cluster, so a minute later they restore it on another. The cluster then confirms and finishes
a job, and the cut heals. That job must be kept, and its id never be given again. `control`
leaves out the first restore."""

import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, records
from cases.records.keepers import conclude, finish, missing, said, sound, start

with lab(3) as c:
    start(c)
    finish(c, 1)
    backup = back_up(c)
    c.cut(["h0"], ["h1", "h2", "ca"])
    time.sleep(6)
    codes = [] if CONTROL else [records(c, "h0", "restore", backup, limit=40)["rc"]]
    time.sleep(60)
    codes.append(records(c, "h1", "restore", backup, limit=40)["rc"])
    time.sleep(3)
    id, bits = finish(c, 2)
    c.heal()
    time.sleep(15)
    until(lambda: sound(c), 60)
    wrong, s = missing(c, [(id, bits)]), c.status()
    print({h: [p.name for p in c.data(h).glob("records/set-aside/*")] for h in c.nodes})
    reply = c("submit", job(c.root / "later", seed=3), limit=30)
    later = reply["out"][-1]["id"] if reply["rc"] == 0 else None
    conclude(
        (wrong or not later)
        and f"the restores ended with exit codes {codes}. Job {id} was done and saved after "
        f"that. Once the cut healed, {wrong}; status listed {s and s['forgotten']} as "
        f"forgotten. "
        + (
            f"The next job got the id {later}, and now {missing(c, [(id, bits)])}"
            if later
            else f"The next submit has {said(reply)}"
        ),
        f"job {id} came back, and the next was {later}",
    )
