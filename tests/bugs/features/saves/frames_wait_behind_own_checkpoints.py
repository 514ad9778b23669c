"""Other files fill most of the disks while a gradient runs. Its checkpoints take several times the
room that its result needs, so it must delete them and finish. The result has eight frames; the
control's has as many other arrays in their place. Each node has a small tmpfs."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from cases.harness.cluster import Cluster

if "CASE_HAS_MOUNTS" not in os.environ:
    os.environ["CASE_HAS_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])

NAME, control = "frames_wait_behind_own_checkpoints", "control" in sys.argv
SHAPE, STEPS, DT, MIB, DISK = (96, 64, 24), 8000, 0.03, 1 << 20, 512
LEFT = 9 * MIB  # A keeper holds some of that back for its records.
root = Path(tempfile.mkdtemp(prefix="case-"))
c = Cluster(root, 3)
beat = {
    "observed": 10.0,
    "stimulus": [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}],
    **(
        {"final_state": True, "repolarisation": True}
        if control
        else {"snapshot_times": list(range(220, 236, 2))}
    ),
}
np.save(root / "sigma.npy", np.random.default_rng(1).uniform(0.25, 0.3, SHAPE))
(root / "job.json").write_text(
    json.dumps(
        {
            "kind": "gradient",
            "accept": ["all"],
            "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [2, 1, 1]},
            "time": {"dt": DT, "steps": STEPS},
            "tissue": {"sigma_l": "sigma.npy", "sigma_t": 0.1},
            "resources": {"save_every": 256},
            "differentiate": ["sigma_l", "sigma_t"] + control * ["fibres", "tau_in", "tau_out"],
            "beat": [beat],
        }
    )
)
disks = [c.data(node).parent for node in c.nodes]


def fill(name, left):
    for disk in disks:
        with open(disk / name, "ab") as file, contextlib.suppress(OSError):
            size = file.tell() + shutil.disk_usage(disk).free - left
            if size > file.tell():
                os.posix_fallocate(file.fileno(), file.tell(), size - file.tell())
            file.truncate(size)


try:
    c.one("cluster", "up", "--dir", c.dir, "--nodes", 3, "--threads", 1, "--memory", "1GiB")
    c.one("cluster", "down", "--dir", c.dir)
    for disk in disks:
        shutil.move(disk, root / "aside")
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}m", "none", disk], check=True)
        subprocess.run(["cp", "-a", f"{root}/aside/.", disk], check=True)
        shutil.rmtree(root / "aside")
    assert c.up()[0] == 0, c.stderr
    fill("earlier", 200 * MIB)
    time.sleep(2)

    def used():
        return sum(shutil.disk_usage(disk).used for disk in disks)

    before = used()
    id = c.one("submit", root / "job.json")["id"]
    c.until(id, lambda status: (status["saved_step"] or 0) >= 3500)
    saves = (used() - before) / MIB
    fill("other", LEFT)
    at = c.one("status", id)
    assert at["stage"] == "forward" and at["step"] < 220 / DT, "the disks were filled too late"
    began = time.time()
    while (status := c.one("status", id))["state"] != "done" and time.time() < began + 45:
        time.sleep(0.3)
    free = [round(shutil.disk_usage(disk).free / MIB, 1) for disk in disks]
    waited, stuck = time.time() - began, status["state"] != "done"
    for disk in disks:
        (disk / "other").unlink()
    c.until(id, lambda status: status["state"] == "done", limit=60)
finally:
    c.kill(*c.nodes)
    for disk in disks:
        subprocess.run(["umount", "--lazy", disk], stderr=subprocess.DEVNULL)
    shutil.rmtree(root, ignore_errors=True)
said = (
    f"its saves took {saves:.0f} MiB, and two copies of its result need "
    f"{2 * 11 * 8 * np.prod(SHAPE) / MIB:.0f} MiB; the disks have {free} MiB free"
)
if stuck:
    print(
        f"{NAME} FAILS: after {waited:.0f} s it is at {status['stage']} step {status['step']}, "
        "with "
        f"saved step {status['saved_step']}; {said}. Its note: {status['note']}"
    )
    sys.exit(1)
print(f"{NAME} holds: it ended {waited:.0f} s after the disks were filled; {said}")
