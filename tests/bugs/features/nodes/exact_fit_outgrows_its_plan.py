"""A fit with `coarse = false` has the memory and the disks, for each cell, that the full-size fit
has on 47 machines. Its first gradient must not outgrow its plan, and must recompute its steps about
once. Its reverse pass then takes 2 to 3 times the processor time of its forward pass. The control
has ample memory and disks. Needs what harness/hosts.py needs, and 4 GiB."""

from pathlib import Path

import numpy as np
from cases.crowd.kit import write
from cases.harness.hosts import lab
from cases.second.kit import CONTROL, checked, end
from cases.units.kit import causes, seen, start

SHAPE, NODES = (256, 192, 64), 3
x, y, z = 0.125 * np.indices(SHAPE, dtype=np.float32)
angle = np.radians(15 * z - 60) + 0.2 * np.sin(x / 11 + 1) * np.cos(y / 13)
ball = {"center": [9.5, 9.5, 3.5], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "fit",
    "accept": ["all"],
    "grid": {"shape": list(SHAPE), "spacing": 0.125, "blocks": [4, 3, 1]},
    "time": {"dt": 0.025, "steps": 4000, "round_steps": 4},
    "tissue": {
        "sigma_l": 0.28,
        "sigma_t": 0.07,
        "fibres": np.stack([np.cos(angle), np.sin(angle), 0 * angle], -1),
    },
    "beat": [{"stimulus": [ball], "observed": 3 + np.hypot(x - 9.5, y - 9.5) / 0.35}],
    "fit": {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.25]}, "coarse": False},
}

# The records, and the store's reserve, take 400 MiB of a disk.
with lab(NODES, disk_mib=4000 if CONTROL else 400 + 700 * x.size // NODES // 2**20) as c:
    job = write(c.root / "job", JOB)
    needs = checked(job)
    memory = needs["ample_memory"] * 1.2 if CONTROL else needs["least_memory"] * 1.75
    start(c, int(memory / NODES), [])
    id = c.submit(job)

    def ticks_until(test):
        """The nodes' processor time by then, and the job's status."""
        s = seen(c, id, test, 900)
        stats = [Path(f"/proc/{c.pids(node)[0]}/stat").read_text().split() for node in c.nodes]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats), s

    began, _ = ticks_until(lambda s: s["stage"] == "forward")
    turned, _ = ticks_until(lambda s: s["stage"] == "reverse")
    ended, s = ticks_until(lambda s: s["evaluation"] > 0)
ratio = (ended - turned) / (turned - began)
end(
    "fullsize-2",
    ratio > 3.8 or any("more tiles are awake" in cause for cause in causes(s)),
    f"the reverse pass took {ratio:.1f} times the forward pass, with the recoveries {causes(s)}",
)
