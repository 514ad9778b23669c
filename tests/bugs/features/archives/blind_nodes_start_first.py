"""Five nodes have archived a job. After a reboot the keepers lack the mount, and share an empty
`archive/cluster` below the mount point. They start first, and the others once a head is there.
Whatever `status` then shows as archived must come back after the loss of every machine. In
`control` all have the mount. Needs root, for the mounts."""

import sys
import time

from cases.vault.kit import CONTROL, job, lab, until

with lab(5, mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    (c.archive / "cluster").mkdir(parents=True, mode=0o700)
    early = c.whole()["keepers"]
    c.kill()
    c.start(*early, mounted=CONTROL)
    assert until(c.status)
    until(lambda: CONTROL or any(c.archive.glob("cluster/*.head")), 20)
    time.sleep(3)
    c.start(*set(c.nodes) - set(early))
    c.whole()
    ids += [c.submit(job(c.root / f"{i}", seed=i, blocks=(4, 3, 1))) for i in (1, 2)]
    before = {id: c.result(id) for id in ids}
    c.catch_up(20)
    promised = [id for id in ids if c.status(id)["archive"]["has"]]
    assert promised == ids or not CONTROL
    print("the restore says:", c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
seen = f"{promised} were shown as archived, and {lost} are lost"
print(f"shelves-3 {'FAILS' if lost else 'holds'}: {seen}")
sys.exit(bool(lost))
