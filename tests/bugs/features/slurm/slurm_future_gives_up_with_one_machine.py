"""A fit is submitted to `adhex.Cluster(slurm=True, archive=...)` on two machines, and one is lost.
Its future must go on with the other. In the control the program calls `adhex.run` instead."""

import sys

from cases.outside.kit import CONTROL, evaluations, shown, wait, write_fit
from cases.slurm.kit import real_slurm

PROGRAM = """import adhex
cluster = adhex.Cluster(slurm=True, archive="archive")
cluster.submit("job.json").result().save("result")
"""


def archived():
    return evaluations((slurm.home / "archive").glob("*/*"))


with real_slurm(2) as slurm:
    write_fit(slurm.home, steps=2000)
    (slurm.home / "own.py").write_text(PROGRAM)
    slurm.submit("--nodes=2", command=f"{sys.executable} {'fit.py' if CONTROL else 'own.py'}")
    slurm.until(lambda: archived() >= 3)
    slurm("ip", "link", "set", "c2", "down")
    try:
        before = archived()
        wait(lambda: slurm.state() != "RUNNING" or archived() > before + 5, 120)
        after, state, code = archived(), slurm.state(), shown(slurm, "ExitCode")
    finally:
        slurm("ip", "link", "set", "c2", "up")
holds = after > before + 5
print(
    f"plugs-3 {'holds' if holds else 'FAILS'}: the archive went from {before} evaluations to "
    f"{after}; the job is {state or 'gone'}, with exit code {code}"
)
sys.exit(not holds)
