"""A fit ends an iteration while its preview is fetched, and a node is down. That node was down
before the fit began, and holds none of it."""

import subprocess

from cases.harness.cluster import cluster, fit, job
from cases.store.shop import CONTROL, until, verdict

TRIES, SLOW, PATIENCE = 100, 10, 45


def ends(process, limit):
    try:
        process.communicate(timeout=limit)
        return True
    except subprocess.TimeoutExpired:
        return False


with cluster(4) as c:
    if not CONTROL:
        c.kill("n3")
        assert until(lambda: any(n["state"] == "down" for n in c.one("status")["nodes"]), 30)
    file = job(c.root / "fit.toml", "fit", (32, 32, 8), 250, (4, 4, 2), more=fit(5000))
    file.write_text('accept=["unreached-tissue"]\n' + file.read_text())
    id = c.one("submit", file)["id"]
    c.until(id, lambda s: len(s["history"]) > 1)
    failure, got = None, 0
    while got < TRIES and not failure:
        preview = c.start("result", id, "--preview", "--out", c.root / f"preview{got}")
        try:
            if not ends(preview, SLOW):
                # Once the fit has ended, nothing is freed under the download any more.
                c.one("stop", id)
                c.until(id, lambda s: s["released"])
                c.one("result", id, "--out", c.root / "result")
                if not ends(preview, PATIENCE):
                    c.one("cluster", "forget", "n3")
                    failure = (
                        f"after {got} previews, one still waited {PATIENCE} s after the fit had "
                        f"ended and its result had been fetched; "
                        f"once n3 was forgotten it "
                        f"{'ended' if ends(preview, 20) else 'still waited'}"
                    )
            if not failure and preview.returncode != 0:
                failure = f"a preview exited with {preview.returncode}"
        finally:
            preview.kill()
        got += 1
verdict("preview_hangs_while_a_node_is_down", failure, f"{got} previews came")
