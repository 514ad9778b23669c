"""Five nodes have archived a job. After a reboot two of them, one of which leads, lack the mount
and have an empty `archive/cluster` below the mount point. Whatever `status` then shows as archived
must come back after the loss of every machine. In `control` only the leader lacks the mount. Needs
root, for the mounts."""

import sys

from cases.vault.kit import CONTROL, job, lab, until

with lab(5, mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    (c.archive / "cluster").mkdir(parents=True, mode=0o700)
    blind = c.whole()["keepers"][: 1 if CONTROL else 2]
    c.stop()
    for node in c.nodes:
        c.start(node, mounted=node not in blind)
    c.lead_by(*blind)
    ids += [c.submit(job(c.root / f"{i}", seed=i, blocks=(4, 3, 1))) for i in (1, 2)]
    before = {id: c.result(id) for id in ids}

    def shown():
        return [id for id in ids if c.status(id)["archive"]["has"]]

    until(lambda: shown() == ids and c.catch_up(1), 20)
    promised, status = shown(), c.status()
    print(f"{blind} lack the mount:", promised, status["archive"], status["warnings"])
    print("the restore says:", c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
seen = f"{promised} were shown as archived, with {status['archive']['jobs_behind']} behind"
print(f"shelves-3 {'FAILS' if lost else 'holds'}: {seen}, and {lost} are lost")
sys.exit(bool(lost))
