"""A cluster of one machine holds a result. The machine gets notice, two new ones join 15 s apart,
and it hands everything over and exits. A job is then run on the two. In the control the notice
comes only after the new machines have their copies. It is a race, so six clusters try it."""

import os
import time
from concurrent.futures import ProcessPoolExecutor

from cases.racks.kit import CONTROL, fit, fleet, job, until, verdict


def trial(number):
    low, high = map(int, os.environ.get("ADHEX_PORTS", "16384-32767").split("-"))
    share = (high + 1 - low) // 6
    os.environ["ADHEX_PORTS"] = f"{low + number * share}-{low + (number + 1) * share - 1}"
    with fleet(1) as f:
        f.start("n0", notice=90)
        assert until(f.status, 30)
        id = f.one("submit", job(f.root / "a.toml"))["id"]
        assert until(lambda: f.status(id)["state"] == "done", 90)
        if not CONTROL:
            f.notice("n0")
        f.start("a")
        time.sleep(15)
        f.start("b")
        new = f.file_for("a", "b")
        if CONTROL:
            assert f.calm(), f.last
            f.notice("n0")
        f.wait("n0")
        assert "it has handed everything over" in f.log("n0")
        assert all(len(nodes) == 3 for nodes in f.holders(["n0", "a", "b"]).values())
        print(len(f.pieces("n0")), "pieces are handed over")
        time.sleep(15)
        keys = {
            "kind": "fit",
            "shape": (32, 32, 8),
            "steps": 400,
            "observed": 6.0,
            "more": fit(500),
        }
        new_job = f.one("submit", job(f.root / "b.toml", **keys), file=new)
        shown = until(lambda: f.status(new_job["id"], file=new)["saved_step"] is not None, 20)
        warnings = f.status(file=new)["warnings"]
    return new_job["saved"], shown, warnings


with ProcessPoolExecutor(6) as pool:
    bad = [found for found in pool.map(trial, range(6)) if not (found[0] and found[1])]
verdict(bad, f"in {len(bad)} of 6 clusters nothing counts as saved any more {bad[:1]}")
