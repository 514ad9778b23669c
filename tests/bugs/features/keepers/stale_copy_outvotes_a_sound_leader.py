"""The archive of seven nodes was once copied to a new server, which is mounted over the old folder.
The cluster has since archived a job there. After a reboot four nodes lack the mount, and see the
old copy. All three keepers see the real archive, with its later heads. What `status`
shows as archived must come back after the loss of every machine. In `control` the old folder has
been emptied. Needs root, for the mounts."""

import shutil
import sys

from cases.vault.kit import CONTROL, job, lab, until

with lab(7, mounts=True) as c:
    ids = [c.submit(job(c.root / "first"))]
    c.result(ids[0])
    assert c.catch_up()
    c.stop()
    if CONTROL:
        (c.archive / "cluster").mkdir(parents=True, mode=0o700)
    else:
        shutil.copytree(c.server / "archive", c.archive)
    c.start()
    c.whole()
    ids.append(c.submit(job(c.root / "second", seed=5)))
    c.result(ids[1])
    assert c.catch_up()
    sound = c.whole()["keepers"]
    c.stop()
    for node in c.nodes:
        c.start(node, mounted=node in sound)
    c.whole()
    ids += [c.submit(job(c.root / f"{i}", seed=i)) for i in (1, 2)]
    before = {id: c.result(id) for id in ids}

    def shown():
        return [id for id in ids if c.status(id)["archive"]["has"]]

    until(lambda: shown() == ids and c.catch_up(1), 20)
    promised, status = shown(), c.status()
    print(
        f"{sound} have the mount:",
        status["leader"],
        status["archive"],
        status["warnings"],
    )
    print("the restore says:", c.bring_back())
    lost = [id for id in promised if c.result(id, limit=20) != before[id]]
seen = f"{promised} were shown as archived, with {status['archive']['jobs_behind']} behind"
print(f"ballots-2 {'FAILS' if lost else 'holds'}: {seen}, and {lost} are lost")
sys.exit(bool(lost))
