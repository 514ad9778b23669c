"""What these cases share."""

from cases.vault.kit import CONTROL, conclude, job, lab


def lose_all_after_a_boot_without_the_mount(prepare):
    """prepare(server's archive, what lies under the mount point) runs while the nodes are off."""
    with lab(mounts=True) as c:
        ids = [c.submit(job(c.root / "first"))]
        c.result(ids[0])
        assert c.catch_up()
        c.stop()
        prepare(c.server / "archive", c.archive)
        c.start(mounted=CONTROL)
        c.whole()
        ids.append(c.submit(job(c.root / "second", seed=1)))
        before = {id: c.result(id) for id in ids}
        c.catch_up()
        promised = [id for id in ids if c.status(id)["archive"]["has"]]
        warnings = c.status()["warnings"]
        c.bring_back()
        lost = [id for id in promised if c.result(id, limit=20) != before[id]]
    seen = f"{promised} were shown as archived, and {lost} are lost; warnings {warnings}"
    conclude(lost and seen, seen)
