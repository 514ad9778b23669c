"""A cluster is made with an archive, so that its users find it once all listed nodes have left.
They leave in turn, as the manual says. A researcher, who has an account of her own on a machine
with the archive's mount, must still get her result. In the control she has the nodes' account."""

import json
import os
import shutil
import subprocess

from cases.tending.kit import ADHEX, CONTROL, conclude, job, lab, until

NOBODY = 65534

with lab() as c:
    home = c.root / "ada"
    home.mkdir()
    c.one("user", "add", "ada", "--out", home / "ada.toml")
    shutil.copy(ADHEX, home / "adhex")  # The checkout may be private.
    path = job(home / "job")
    subprocess.run(["chown", "-R", str(NOBODY), home], check=True)
    for folder in (c.root, c.shared):  # The lab's mount is open to all.
        folder.chmod(0o755)

    def as_ada(*words):
        account = {} if CONTROL else {"user": NOBODY, "group": NOBODY, "extra_groups": []}
        done = subprocess.run(
            [home / "adhex", *words, "--cluster", home / "ada.toml", "--json", "--timeout=30"],
            env=os.environ | {"HOME": str(home), "TMPDIR": str(home)},
            capture_output=True,
            text=True,
            **account,
        )
        return done.returncode, json.loads(done.stdout.splitlines()[-1])

    def has_drained():
        return (s := c.status()) and any(n["note"].startswith("drained") for n in s["nodes"])

    id = as_ada("submit", path)[1]["id"]
    code, before = as_ada("result", id, "--out", home / "before")
    assert code == 0, before
    for old in ("n0", "n1", "n2"):
        c.add("new-" + old)
        c.whole()
        c.one("cluster", "drain", old)
        assert until(has_drained, 90)
        c.stop(old)
        c.one("cluster", "forget", old)
    assert c.result(id) == before["digest"]
    code, after = as_ada("result", id, "--out", home / "after")
    conclude(
        "tending-2",
        code != 0 and f"the operator gets the result, and its owner gets: {after['error']}",
        "the researcher finds the cluster",
    )
