"""A gradient on four machines is cancelled 3,000 steps into its reverse pass. From Python it must
go on from there on two, outlive one of those being cut off, and end on the undisturbed digest."""

import json
import re
import sys

from cases.known.kit import end
from cases.slurm.kit import real_slurm

STEPS = 12000


def archived_steps():
    entries = slurm.home.glob("archive/*/progress-*.entry")
    return max((int(entry.name.split("-")[5]) for entry in entries), default=0)


with real_slurm(6) as slurm:
    undisturbed = slurm.write_job("gradient", (512, 24, 16), [4, 1, 1], STEPS)
    often = "adhex run fit.toml --slurm --archive archive --archive-every 1 --out result"
    slurm.submit("--nodes=4", "--nodelist=c[1-4]", command=often)
    slurm.until(lambda: archived_steps() >= STEPS + 3000)
    slurm("scancel", slurm.id)
    slurm.until(lambda: not slurm.state(), 60)
    parked = int(re.search(r"Its archive has reverse step (\d+)", slurm.log())[1])

    slurm.submit("--nodes=2", "--nodelist=c[5-6]", command=f"{sys.executable} fit.py")
    slurm.until(lambda: len(list(slurm.root.glob("c6/scratch/*/nodes/c6/data/pieces*/*"))) > 8)
    slurm("ip", "link", "set", "c6", "down")
    try:
        slurm.until((slurm.home / "result/result.json").exists)
    finally:
        slurm("ip", "link", "set", "c6", "up")
    assert undisturbed.wait() == 0
    taken = json.loads((slurm.home / "result/result.json").read_text())["recoveries"][0]
    faults = ["it went back"] * (taken["saved_phase"] != "reverse" or taken["saved_step"] > parked)
    faults += ["another digest"] * (slurm.digest("result") != slurm.digest("undisturbed"))
    assert "only c5 is left" in slurm.log()
end(faults, f"it went on from reverse step {parked} of {STEPS}")
