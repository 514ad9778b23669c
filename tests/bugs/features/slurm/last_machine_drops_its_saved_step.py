"""A gradient runs under the manual's script on two machines. Some step is shown as saved, and one
machine is then lost. The job must go on from that step or a later one. The control has three."""

import re
import sys

from cases.outside.kit import CONTROL, wait, write_fit
from cases.slurm.kit import real_slurm

MACHINES = 3 if CONTROL else 2
SAVED, SHOWN = r"saved at forward step (\d+)", r"(?m)^forward step (\d+)"


def steps(pattern, start=0):
    return list(map(int, re.findall(pattern, slurm.log()[start:])))


with real_slurm(MACHINES) as slurm:
    write_fit(slurm.home, 0, steps=4_000_000)
    slurm.submit(f"--nodes={MACHINES}")
    slurm.until(lambda: len(steps(SAVED)) >= 4, 60)
    saved, mark = steps(SAVED)[-1], len(slurm.log())
    slurm("ip", "link", "set", "c2", "down")
    try:
        assert wait(lambda: len(steps(SHOWN, mark)) >= 10, 120)
    finally:
        slurm("ip", "link", "set", "c2", "up")
    least = min(steps(SHOWN, mark))
holds = least >= saved
print(
    f"plugs-9 {'holds' if holds else 'FAILS'}: step {saved} was saved, and after the loss the job "
    f"was at step {least}"
)
sys.exit(not holds)
