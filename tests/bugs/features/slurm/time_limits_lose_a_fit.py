"""The manual's script takes a fit through three time limits and a preemption, each time on other
machines. It must lose at most one iteration each time, and end on the undisturbed digest."""

import re
import time

from cases.known.kit import end
from cases.slurm.kit import real_slurm

FIT = {
    "parameters": ["sigma_l"],
    "bounds": {"sigma_l": [0.02, 0.6]},
    "iterations": 150,
    "smoothness": 0,
    "pinned": True,
    "coarse": False,
}
PARKED = r"Its archive has iteration (\d+)"
TAKEN = r"taken from the archive: iteration (\d+)"


def last_shown(log):
    return max(map(int, re.findall(r"(?m)^ +(\d+) +\d+ +\d\.\d+e", log)), default=0)


with real_slurm(15) as slurm:
    undisturbed = slurm.write_job("fit", (72, 32, 16), [3, 1, 1], 2000, fit=FIT)
    # Slurm looks at the limits every 30 s, so with these pauses each run gets about ten.
    time.sleep(15)
    slurm.submit("--nodes=3", "--nodelist=c[1-3]", "--time=1", "--signal=TERM@60")
    for count, hosts in enumerate(["c[4-6]", "c[7-9]", "c[10-12]"], 1):
        slurm.until(lambda count=count: len(re.findall(PARKED, slurm.log())) == count)
        time.sleep(18)
        if count == 3:
            slurm("scontrol", "update", f"JobId={slurm.id}", "TimeLimit=30")
        slurm.release(hosts)
    reached = last_shown(slurm.log())
    slurm.until(lambda: last_shown(slurm.log()) > reached + 3)
    slurm("sbatch", "--partition=urgent", "--nodelist=c11", "--output=/dev/null", "--wrap=true")
    slurm.release("c[13-15]")
    slurm.until(lambda: not slurm.state())
    assert undisturbed.wait() == 0
    log = slurm.log()
    lost = [last_shown(log[: taken.start()]) - int(taken[1]) for taken in re.finditer(TAKEN, log)]
    faults = [f"it lost {lost} iterations"] * (len(lost) != 4 or max(lost) > 1)
    faults += ["another digest"] * (slurm.digest("result") != slurm.digest("undisturbed"))
    assert "DUE TO PREEMPTION" in log
end(faults, f"it went on from iterations {re.findall(TAKEN, log)}, and lost {max(0, *lost)}")
