"""One node of four never has the archive's mount, so others stand in for it. The archive loses its
files once, and is written again. Then as wardens-6: two nodes boot without the mount, and see a
copy from an earlier term. The sound node is up throughout, and nothing fails on it. What shows as
archived must survive the loss of all machines. In `control` the archive loses no files."""

import shutil
import sys
import time

from cases.vault.kit import CONTROL, job, lab


def start_blind():
    c.view = lambda _: ["unshare", "-m", "sh", "-c", f'mount -t tmpfs t {c.shared}; exec "$@"', "-"]
    c.start("n3")
    del c.view


def add_job():
    ids.append(c.submit(job(c.root / str(len(ids)), seed=len(ids))))
    c.result(ids[-1])


with lab(4, mounts=True) as c:
    ids = []
    add_job()
    assert c.catch_up()
    c.stop()
    for path in [] if CONTROL else list((c.server / "archive/cluster").iterdir()):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for is_copied in True, False:
        c.start("n0", "n1", "n2")
        start_blind()
        c.whole()
        add_job()
        assert c.catch_up(), c.status()["warnings"]
        time.sleep(2)
        c.stop()
        if is_copied:
            shutil.copytree(c.server / "archive", c.archive)
    c.start("n0")
    start_blind()
    time.sleep(2)
    c.start("n1", "n2", mounted=False)
    c.whole()
    add_job()
    before = {id: c.result(id) for id in ids}
    c.catch_up(15)
    time.sleep(35)  # The leader looks every 30 s.
    promised, status = [id for id in ids if c.status(id)["archive"]["has"]], c.status()
    print(c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
print(
    f"seams-3 {'FAILS' if lost else 'holds'}: {promised} were shown as archived, with "
    f"{status['archive']['jobs_behind']} behind; {lost} are lost; warnings {status['warnings']}"
)
sys.exit(bool(lost))
