"""While Ana's gradient of several beats runs on small disks, Ben submits jobs with large inputs,
each to a queue of its own, until one has to wait. Her job must go on saving in every pass, and must
never lack room. In the control he submits only two."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cases.bounds.kit import BALL, forward
from cases.suspects.kit import CONTROL, small_disks, user, verdict

SHAPE, BEATS = [128, 128, 64], 6


def submit_until_one_waits():
    for number in range(2 if CONTROL else 40):
        random = np.random.default_rng(number)
        np.save(c.root / "sigma.npy", random.uniform(0.2, 0.3, SHAPE))
        job = forward(c.root / "ben.json", SHAPE, tissue={"sigma_l": "sigma.npy", "sigma_t": 0.1})
        if c("submit", job, "--queue", f"/q{number}", *ben, limit=12)[0] != 0:
            return number
    return number + 1


with small_disks(400) as c, ThreadPoolExecutor() as pool:
    ana, ben = user(c, "ana"), user(c, "ben")
    beats = [{"stimulus": [BALL], "observed": 10.0, "offset": 0}] * BEATS
    keys = {"kind": "gradient", "beat": beats, "resources": {"save_every": 512}}
    id = c.one("submit", forward(c.root / "ana.json", [72, 64, 32], steps=3000, **keys), *ana)["id"]
    said = c.until(id, lambda said: said["saved_step"])
    taken, saved, notes = pool.submit(submit_until_one_waits), set(), set()
    end = time.monotonic() + 400
    while said["state"] == "running" and time.monotonic() < end:
        saved.add((said["saved_beat"], said["saved_phase"]))
        notes.add(said["note"][:90])
        time.sleep(0.1)
        said = c.one("status", id)
    free = [shutil.disk_usage(c.data(node)).free >> 20 for node in c.nodes]
    unsaved = [beat for beat in range(BEATS) if (beat, "reverse") not in saved]
    lacks = sorted(note for note in notes if "full" in note)
verdict(
    bool(unsaved or lacks) or said["state"] != "done",
    f"{taken.result()} of Ben's jobs were taken, and Ana's is {said['state']}. Its beats with no "
    f"save in reverse: {unsaved}. MiB free: {free}. {lacks[:1]}",
)
