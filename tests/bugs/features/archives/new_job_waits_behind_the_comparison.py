"""A cluster keeps 800 small results, all archived. After `records restore` of a fresh backup, one
more job is submitted and its result is fetched. 20 s later every machine is lost. The archive was
sound and had nothing else to write, so the job must come back. `control` leaves out the backup's
restore, and restarts the nodes instead."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cases.vault.kit import CONTROL, job, lab, until

with lab() as c:
    small = job(c.root / "small", shape=(8, 8, 4), steps=8, blocks=(1, 1, 1))
    with ThreadPoolExecutor(4) as pool:
        last = max(map(int, pool.map(c.submit, [small] * 800)))
    assert until(lambda: (s := c.status(last)) and s["state"] == "done", 300)
    assert c.catch_up(300)
    time.sleep(5)
    assert c.records("backup", c.root / "backup")[0] == 0
    if CONTROL:
        c.stop()
        c.start()
    else:
        assert c.records("restore", c.root / "backup")[0] == 0
    c.whole()
    new = c.submit(job(c.root / "new", seed=1))
    before = c.result(new)
    time.sleep(20)
    has, behind = c.status(new)["archive"]["has"], c.status()["archive"]["jobs_behind"]
    c.bring_back()
    after = c.result(new)[:80]
seen = f"after 20 s the archive had {has!r} of it, with {behind} behind; {before} became {after!r}"
print(f"shelves-2 {'holds' if after == before else 'FAILS'}: {seen}")
sys.exit(after != before)
