"""The manual's line of Python is given for two fits in turn, and the notice comes in the second.
After the requeue both must end. In the control the script gives the command twice instead."""

import sys

from cases.outside.kit import CONTROL, evaluations, give_notice, shown, write_fit
from cases.slurm.kit import real_slurm

PROGRAM = """import adhex
for name in "one", "two":
    adhex.run(f"{name}.json", slurm=True, archive="archive").save(name)
"""
COMMANDS = " && ".join(
    f"adhex run {name}.json --slurm --archive archive --out {name}" for name in ("one", "two")
)

with real_slurm(2) as slurm:
    write_fit(slurm.home, 2, "one.json")
    write_fit(slurm.home, 50, "two.json")
    (slurm.home / "both.py").write_text(PROGRAM)
    slurm.submit("--nodes=2", command=COMMANDS if CONTROL else f"{sys.executable} both.py")
    slurm.until((slurm.home / "one").exists)
    slurm.until(lambda: evaluations((slurm.home / "archive").glob("*/*")) >= 12)
    give_notice(slurm)
    slurm.release("c[1-2]")
    slurm.until(lambda: not slurm.state())
    holds = (slurm.home / "two/result.json").exists()
    code, last = shown(slurm, "ExitCode"), slurm.log().splitlines()[-1]
print(f"plugs-6 {'holds' if holds else 'FAILS'}: the requeued job's exit code is {code}: {last}")
sys.exit(not holds)
