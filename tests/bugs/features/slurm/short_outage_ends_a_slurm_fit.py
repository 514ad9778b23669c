"""The script's machine, one of three, is off the network for 70 s. Slurm bears 300 s, so it keeps
the allocation. The fit must then go on, or be requeued. In the control another machine is off."""

import sys
import time

from cases.outside.kit import CONTROL, evaluations, shown, wait, write_fit
from cases.slurm.kit import real_slurm

MACHINE = "c3" if CONTROL else "c1"


def archived():
    return evaluations((slurm.home / "archive").glob("*/*"))


with real_slurm(3) as slurm:
    write_fit(slurm.home, steps=8000)
    slurm.submit("--nodes=3")
    slurm.until(lambda: archived() >= 3)
    slurm("ip", "link", "set", MACHINE, "down")
    try:
        time.sleep(70)
    finally:
        slurm("ip", "link", "set", MACHINE, "up")
    before = archived()
    wait(lambda: slurm.state() in ("", "PENDING") or archived() > before + 2, 120)
    state, code = slurm.state(), shown(slurm, "ExitCode")
    holds = archived() > before + 2 or state == "PENDING" or (slurm.home / "result").exists()
    last = slurm.log().splitlines()[-1]
print(f"plugs-4 {'holds' if holds else 'FAILS'}: it is {state or 'gone'}, exit code {code}: {last}")
sys.exit(not holds)
