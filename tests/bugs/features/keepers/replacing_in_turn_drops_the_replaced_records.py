"""A `restore` forgets a job, and sets the replaced records aside. The operator then replaces
the three machines in turn, and waits after each until `status` stops warning. The forgotten job's
arrays are copied on. Its records must be too, so that the `restore` can still be undone, or else
`status` must keep warning. In the control the machines only restart in turn."""

from cases.admin.kit import CONTROL, calm, conclude, job, lab, until

with lab(archive=False) as c:
    assert c.records("backup", c.root / "records.bak")[0] == 0
    id = c.submit(job(c.root / "job"))
    digest = c.result(id)
    calm(c)
    code, said, _ = c.records("restore", c.root / "records.bak")
    assert code == 0 and [one["id"] for one in said["forgotten"]] == [id], said
    calm(c)
    for node in c.nodes:
        c.stop(node) if CONTROL else c.destroy(node)
        c.start(node)
        calm(c)
        if not until(lambda: (s := c.status()) and "set-aside" not in str(s["warnings"]), 30):
            conclude("admin-13", "", "`status` warns of the records that were set aside")
    kept = sorted(c.dir.glob("nodes/*/data/records/set-aside/*.bak"))
    arrays = len(list(c.dir.glob("nodes/*/data/pieces-1/precious-*")))
    if kept:
        assert c.records("restore", kept[0])[0] == 0
    back = kept and c.result(id) == digest

conclude(
    "admin-13",
    not back and f"{len(kept)} machines have the replaced records, beside {arrays} kept pieces",
    "the restore could be undone",
)
