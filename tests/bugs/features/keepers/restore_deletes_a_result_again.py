"""A backup is taken while a fit runs. The fit ends, and its result is read. The operator
restores the backup, sees the mistake, and restores the records that were set aside. "Neither
deletes anything", so the result must be there again."""

import shutil
import time

from cases.harness.cluster import cluster
from cases.recovery.tools import all_up, fit, job, result, verdict, wait

with cluster(3) as c:
    id = c.one(
        "submit", job(c.root / "job.toml", "fit", shape=(48, 48, 16), steps=700, more=fit(30))
    )["id"]
    assert wait(c, id, lambda s: len(s["history"]) > 2, 60)["state"] == "running"
    c.one("records", "backup", c.root / "old.bak", "--data", c.data("n0"))
    first = result(c, id, limit=90)
    time.sleep(3)  # For its third copies.

    def files():
        return {f for n in c.nodes for f in c.data(n).glob(f"pieces-1/precious-{id}-*")}

    of_result = files()
    said = c.one("records", "restore", c.root / "old.bak", "--data", c.data("n0"))
    newer = shutil.copy(said["set_aside"], c.root / "newer.bak")
    all_up(c)
    time.sleep(10)
    left = len(of_result & files())
    c.one("records", "restore", newer, "--data", c.data("n0"))
    all_up(c)
    again = result(c, id, limit=60)
verdict(
    not isinstance(again, str) and again["digest"] == first["digest"],
    f"{left} of the result's {len(of_result)} files outlived the first restore; after the "
    f"second: {again if isinstance(again, str) else again['digest']}",
)
