"""Six nodes are stopped, and their archive is copied to a new server, which is mounted over the old
folder. Two nodes, neither a keeper, start without that mount. The other four must stand in for
them. In `control` only one lacks it. Needs root, for the mounts."""

import shutil
import sys

from cases.vault.kit import CONTROL, job, lab

with lab(6, mounts=True) as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    blind = sorted(set(c.nodes) - set(c.whole()["keepers"]))[: 1 if CONTROL else 2]
    c.stop()
    shutil.copytree(c.server / "archive", c.archive)
    for node in c.nodes:
        c.start(node, mounted=node not in blind)
    c.whole()
    ids = [c.submit(job(c.root / f"{i}", seed=i)) for i in (1, 2)]
    before = {id: c.result(id) for id in ids}
    c.catch_up(90)
    status = c.status()
    print("the restore says:", c.bring_back())
    lost = [id for id in ids if c.result(id, limit=20) != before[id]]
seen = f"{status['archive']['jobs_behind']} jobs stayed behind, with {status['warnings']}"
print(f"wardens-4 {'FAILS' if lost else 'holds'}: {seen}, and {lost} are lost")
sys.exit(bool(lost))
