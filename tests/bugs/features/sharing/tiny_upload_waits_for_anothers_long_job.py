"""Ana's long job has many beats, and its result takes 2/3 of the disks' room. When most of it
is written, Ben submits a job of milliseconds with an input of 1 KiB. The disks have ample room for
both, so he must not wait for her. In the control his job has no input."""

import shutil
import time

import numpy as np
from cases.bounds.kit import forward
from cases.suspects.kit import CONTROL, small_disks, user, verdict

BEATS = 64

with small_disks(330) as c:
    ana, ben = user(c, "ana"), user(c, "ben")
    np.save(c.root / "sigma.npy", np.random.default_rng(0).uniform(0.2, 0.3, (12, 12, 1)))
    tissue = {"sigma_l": 0.3 if CONTROL else "sigma.npy", "sigma_t": 0.1}
    tiny = forward(c.root / "ben.json", [12, 12, 1], blocks=(1, 1, 1), tissue=tissue)
    job = forward(c.root / "ana.json", [128, 96, 32], beats=BEATS, steps=1400)
    id = c.one("submit", job, *ana)["id"]
    c.until(id, lambda said: said["state"] == "running", 30)
    c.until(id, lambda said: said["beat"] >= 0.65 * BEATS or time.sleep(1), 600)
    free = [shutil.disk_usage(c.data(node)).free >> 20 for node in c.nodes]
    began = time.time()
    code, lines = c("submit", tiny, *ben, limit=600)
    said = c.stderr.strip()[-220:]
    if code == 0:
        c.until(lines[-1]["id"], lambda said: said["released"])
    waited, hers = time.time() - began, c.one("status", id)
    c.until(id, lambda said: said["released"] or time.sleep(1), 600)
    left = [shutil.disk_usage(c.data(node)).free >> 20 for node in c.nodes]
verdict(
    code != 0 or hers["state"] == "done",
    f"Ben's job took {waited:.0f} s (exit code {code}), and Ana's was then {hers['state']}. MiB "
    f"free: {free}, and {left} after both. {said}",
)
