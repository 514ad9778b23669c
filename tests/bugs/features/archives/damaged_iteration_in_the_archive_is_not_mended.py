"""A running fit's iterations get flipped bits in a lasting cluster's archive. The cluster then has
a new leader and 75 s, in which the fit waits for memory, to read its archive back. Then every
machine is lost. The restored fit must have the iteration that `status` showed as archived. In the
control the inputs' pack is damaged instead. Needs what harness/hosts.py needs."""

import shutil
import signal
import time

from cases.harness.hosts import job, lab, until
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, damage, seen

with lab(3) as c:
    (archive := c.root / "archive").mkdir(0o700)
    (archive / "cluster").mkdir(0o700)
    c.file.write_text(f'archive = "{archive}"\n' + c.file.read_text())
    c.up()
    path = job(c.root / "job", "fit", (32, 24, 8), 700, iterations=2000)
    text = path.read_text().replace("[resources]", "smoothness=0\npinned=true\n[resources]")
    path.write_text('accept=["all"]\n' + text)
    id = c.submit(path)

    def has(s):
        return int(
            ([w for w in s.get("archive", {}).get("has", "").split() if w.isdigit()] or [0])[0]
        )

    assert seen(c, id, lambda s: has(s) >= 10, 120)["state"] == "running"

    def restart():
        for node in c.nodes:
            c.start(node, memory="1MiB")  # The fit stands still, as in a long iteration.

    c.kill(*c.nodes, number=signal.SIGTERM)
    restart()
    time.sleep(8)
    c.kill(*c.nodes, number=signal.SIGTERM)
    packs = list(
        archive.glob("cluster/*/*/inputs*.pack" if CONTROL else "cluster/*/*/progress*.pack")
    )
    for pack in packs:
        damage(pack)
    hit = {pack: pack.read_bytes() for pack in packs}
    restart()
    time.sleep(75)  # A new leader begins to read back after a minute.
    s, cluster = until(lambda: c.status(id), 20), c.status()
    left = sum(pack.exists() and pack.read_bytes() == bytes for pack, bytes in hit.items())
    c.kill(*c.nodes)
    for node in c.nodes:
        shutil.rmtree(c.data(node))
        c.start(node)
    assert until(c.status, 40)
    words = ["records", "restore", "--archive", "--cluster", c.file, "--data", c.data("h0")]
    assert until(lambda: c(*words, at="h0")["rc"] == 0, 60), c(*words, at="h0")
    t = seen(c, id, lambda t: t["step"] > 0, 80, 0.01)
    assert t, c.status(id)
# The fit is short, and may end before a slow client sees it run.
began_at = [r["saved_evaluation"] for r in t["recoveries"] if "from its archive" in r["cause"]]
verdict(
    (t["state"] == "running" and t["evaluation"] >= has(s))
    or (t["state"] == "done" and began_at and began_at[-1] >= has(s)),
    f"{left} of {len(packs)} damaged packs were left so, while status said that the archive has "
    f"'{s['archive']['has']}', with {cluster['archive']['jobs_behind']} jobs behind and the "
    "warnings "
    f"{s['archive']['warnings']}. The restored fit is {t['state']} with {len(t['history'])} "
    f"iterations. {t['reason']}",
)
