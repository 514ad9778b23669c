"""A fit is stopped, and its result is fetched and shown as archived. Then all disks go back to a
snapshot in which it still ran. The operator notices, and runs `records restore --archive`. That
must give the result again. In `control` the disks are emptied instead."""

import shutil
import sys
import time

from cases.vault.kit import CONTROL, lab, long_fit, until

with lab() as c:
    fit = c.submit(long_fit(c.root / "fit"))
    assert until(lambda: (s := c.status(fit)) and len(s["history"]) > 2)
    c.stop()
    for node in c.nodes:
        shutil.copytree(c.data(node), c.root / "snapshot" / node)
    c.start()
    c.whole()
    c.one("stop", fit)
    before = c.result(fit)
    assert "exit" not in before, before
    assert until(lambda: c.status(fit)["archive"]["has"] == "the result") and c.catch_up()
    c.destroy()
    for node in [] if CONTROL else c.nodes:
        shutil.copytree(c.root / "snapshot" / node, c.data(node))
    c.start()
    c.whole()
    time.sleep(4)
    while "later records" in str(c.whole()["warnings"]):  # Only if its term happens to be lower.
        print("the nodes restart")
        c.stop()
        c.start()
        c.whole()
        time.sleep(4)
    print("warnings:", c.whole()["warnings"], c.entries(fit))
    code, said, err = c.records("restore", "--archive")
    assert code == 0, (said, err)
    print("the restore says:", said)
    c.whole()
    after = c.result(fit, limit=20)[:32].strip()
    state = c.status(fit)["state"]
seen = f"the archived result {before} came back as {after!r}, and the fit is {state}"
print(f"shelves-1 {'holds' if after == before else 'FAILS'}: {seen}")
sys.exit(after != before)
