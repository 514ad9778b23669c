"""Every machine is lost with a fit past iteration 20. One of the three new nodes has not mounted
the archive, and has an empty `archive/cluster` under the mount point, as `cluster init --archive`
or the manual's `mkdir -p` leave there. It is mounted 10 s after the restore. The fit must go on
from its archived iteration. In `control` that node's mount point is empty. Needs root, for the
mounts."""

import time

import numpy as np
from cases.vault.kit import CONTROL, conclude, lab, long_fit, until

with lab(mounts=True) as c:
    path = long_fit(c.root / "fit")
    # Equal blocks, so that the other nodes can read all inputs. Otherwise only half the runs fail.
    np.save(
        path.parent / "times.npy",
        8 + np.tile(np.load(path.parent / "times.npy")[:16, :12], (2, 2, 1)),
    )
    id = c.submit(path)

    def archived():
        has = c.one("status", id)["archive"]["has"]
        return has.startswith("iteration") and int(has.split()[1].strip(",")) >= 20 and has

    has = until(archived, 120)
    assert has
    c.destroy()
    if not CONTROL:
        (c.archive / "cluster").mkdir(parents=True)
    c.start()
    c.whole()
    c.mount("n2", False)
    assert c.records("restore", "--archive", on="n0")[1]["restored"] == 1
    began, first = time.monotonic(), None
    c.whole()
    while time.monotonic() < began + 10:
        first = first or c.one("status", id)["history"]
        time.sleep(0.2)
    print("warnings:", c.status()["warnings"], c.status(id)["archive"])
    c.mount("n2")
    first = first or until(lambda: c.one("status", id)["history"])
    conclude(
        len(first) <= 20 and f"the archive has {has}, and the fit began again at {len(first) - 1}",
        f"it goes on from iteration {len(first) - 1}",
    )
