"""One of four machines, no keeper, is down for repair. The file server falls back to last night's
snapshot, so the archive loses files. All nodes see that one folder. The files must be written
again, and new jobs archived. In `control` no machine is down."""

import shutil
import sys
import time

from cases.vault.kit import CONTROL, job, lab, until

with lab(4) as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    c.stop()
    shutil.copytree(c.archive, c.root / "snapshot")
    c.start()
    ids = [c.submit(job(c.root / "second", seed=1))]
    c.result(ids[0])
    assert c.catch_up()
    if not CONTROL:
        c.kill(*set(c.nodes) - set(c.whole()["keepers"]))
    time.sleep(5)
    c.archive.rename(c.root / "broken")
    (c.root / "snapshot").rename(c.archive)
    ids.append(c.submit(job(c.root / "third", seed=2)))
    before = {id: c.result(id) for id in ids}
    until(lambda: all(map(c.entries, ids)) and c.catch_up(1), 90)
    status = c.status()
    c.bring_back()
    lost = [id for id in ids if c.result(id, limit=20) != before[id]]
print(
    f"cellars-3 {'FAILS' if lost else 'holds'}: {status['archive']['jobs_behind']} jobs stayed "
    f"behind, and the loss of all machines lost {lost}; warnings {status['warnings']}"
)
sys.exit(bool(lost))
