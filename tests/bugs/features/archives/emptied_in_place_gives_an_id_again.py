"""All disks go back to a snapshot from before the archive's last job. `status` warns, and says to
restore or to give the cluster an empty archive. The operator moves the archive aside, and makes an
empty one under the same path, while the nodes run. The next job must not get the id of the archived
one. In `control` the nodes are then restarted."""

import shutil

from cases.vault.kit import CONTROL, conclude, job, lab, until

with lab() as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    c.stop()
    shutil.copytree(c.dir / "nodes", c.root / "snapshot")
    c.start()
    archived = c.submit(job(c.root / "archived", seed=1))
    before = c.result(archived)
    assert c.catch_up()
    c.stop()
    shutil.rmtree(c.dir / "nodes")
    shutil.move(c.root / "snapshot", c.dir / "nodes")
    c.start()
    assert until(lambda: "give this cluster an empty one" in str(c.whole()["warnings"]))
    c.archive.rename(c.root / "aside")
    (c.archive / "cluster").mkdir(parents=True, mode=0o700)
    if CONTROL:
        c.kill()
        c.start()
    newer = c.submit(job(c.root / "newer", seed=2))
    c.result(newer)
    after = c.result(archived, limit=20)
conclude(
    newer == archived
    and f"the id {newer} was given again: its digest was {before}, and is {after}",
    f"the new job has the id {newer}, and not {archived}",
)
