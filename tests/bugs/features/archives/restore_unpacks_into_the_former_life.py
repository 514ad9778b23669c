"""Three emptied nodes form a new cluster, and a fit is restored from the archive. That is done up
to 40 times. The fit must go on each time, and no node may lose what it has just unpacked. Needs
what harness/hosts.py needs."""

import shutil

from cases.harness.hosts import job, lab, until
from cases.known.kit import end
from cases.residue.kit import seen

with lab(3) as c:
    (archive := c.root / "archive").mkdir(0o700)
    (archive / "cluster").mkdir(0o700)
    c.file.write_text(f'archive = "{archive}"\n' + c.file.read_text())
    c.up()
    path = job(c.root / "job", "fit", (32, 24, 8), 700, iterations=2000)
    text = path.read_text().replace("[resources]", "smoothness=0\npinned=true\n[resources]")
    path.write_text('accept=["all"]\n' + text)
    id = c.submit(path)
    s = seen(c, id, lambda s: "iteration" in s.get("archive", {}).get("has", ""), 120)
    assert s["state"] == "running", s
    c.kill(*c.nodes)
    shutil.copytree(archive, c.root / "kept")
    words = ["records", "restore", "--archive", "--cluster", c.file, "--data", c.data("h0")]
    for _ in range(40):
        shutil.rmtree(archive)
        shutil.copytree(c.root / "kept", archive)
        for node in c.nodes:
            shutil.rmtree(c.data(node))
            c.start(node)
        assert until(c.status, 40)
        assert until(lambda: c(*words, at="h0")["rc"] == 0, 60)
        s = seen(c, id, lambda s: s["step"] > 0, 80)
        assert s, c.status(id)
        c.kill(*c.nodes)
        faults = [f"{n} lost pieces" for n in c.nodes if "from another life" in c.log(n)]
        faults += [f"the fit was refused: {s['reason']}"] * (s["state"] == "refused")
        if faults:
            break
end(faults, "each restore kept its pieces, and the fit went on")
