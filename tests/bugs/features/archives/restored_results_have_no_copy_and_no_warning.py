"""After `restore --archive`, the operator waits until `status` has no warning and no job is behind.
He then gives the cluster a new archive, as the manual says, which must get the old jobs too. Every
result must still be there. In the control he also waits until the nodes' disks show each result."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.tending.kit import CONTROL, conclude, job, lab, until

JOBS = 150


def jobs_on_disks(c):
    files = [f for node in c.nodes for f in (c.data(node) / "pieces-1").glob("precious-*")]
    return len({f.name.split("-")[1] for f in files})


def is_clean(c):
    status = c.status()
    return status and not status["warnings"] and status["archive"]["jobs_behind"] == 0


with lab() as c:
    path = job(c.root / "job", steps=40, blocks=(1, 1, 1))
    with ThreadPoolExecutor(4) as pool:
        ids = sorted(pool.map(lambda _: c.submit(path), range(JOBS)))
    digest = c.result(ids[-1], limit=300)
    assert c.catch_up(120)
    assert c.bring_back()["restored"] == JOBS
    assert until(lambda: is_clean(c), 120)
    if CONTROL:
        assert until(lambda: jobs_on_disks(c) == JOBS, 240)
        time.sleep(5)
    bare = JOBS - jobs_on_disks(c)
    c.stop()
    new = c.root / "new-archive"
    (new / "cluster").mkdir(parents=True, mode=0o700)
    c.file.write_text(c.file.read_text().replace(str(c.archive), str(new)))
    c.start()
    c.whole()
    last = c.result(ids[-1])
    conclude(
        "tending-3",
        (bare or last != digest)
        and f"`status` was clean while {bare} of {JOBS} results were on no machine; with the new "
        f"archive, `result` of the last gives {last}",
        "every result was on the machines when the archive was changed",
    )
