"""A running cluster is given an archive as the manual says, on a disk that has room for the inputs
of a finished job, but not for its result. So `status` says that the archive has its inputs. After
the loss of every machine such a job must run again, with the same digest. In `control` the disk has
room. Needs root, for the mounts."""

from cases.harness.hosts import go_private, sh
from cases.vault.kit import CONTROL, conclude, job, lab, until

go_private()
sh("ip", "link", "set", "lo", "up")
with lab() as c:
    with_archive = c.file.read_text()
    c.stop()
    c.file.write_text(with_archive.replace("archive = ", "# archive = "))
    c.start()
    c.whole()
    id = c.submit(job(c.root / "job", shape=(64, 64, 16), blocks=(1, 1, 1)))  # 0.5 MiB an array.
    digest = c.result(id)
    c.stop()
    c.file.write_text(with_archive)
    c.put_archive_on_a_disk()
    c.leave_room(1 << (30 if CONTROL else 20))
    c.start()
    c.whole()
    until(lambda: c.one("status", id)["archive"]["has"] == "the result", 15)
    has = until(lambda: c.one("status", id)["archive"]["has"])
    assert has == ("the result" if CONTROL else "the inputs"), (has, c.status()["warnings"])
    c.kill()
    c.leave_room(1 << 30)
    print(c.bring_back())
    back = c.result(id)
    conclude(
        back != digest and f"the archive was said to have {has}, and gave: {back}",
        f"the archive had {has}, and gave that",
    )
