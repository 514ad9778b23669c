"""For a few jobs, a third of one node's syncs fail. The disk recovers, and the jobs are removed."""

from cases.harness import jobs
from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.promises.common import CONTROL, conclude

with machines(3, threads=1) as c:
    c.up()
    if not CONTROL:
        c.fail("h1", "fsync", 5, 33)
    ids = [
        c.submit(jobs.write(c.root / "jobs", f"fresh-{n}", resources={"save_every": 40}))
        for n in range(6)
    ]
    assert all(c.result(id)["rc"] == 0 for id in ids)
    c.fail("h1")
    c.one("remove", *ids)

    def left():
        return [
            f"{node}: {p}" for node in c.nodes for p in c.pieces(node) if not p.startswith("input")
        ]

    conclude(
        until(lambda: not left(), 130, 1),
        f"{len(left())} files of removed jobs are on the disks in the end {left()[:1]}",
    )
