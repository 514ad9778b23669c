"""The manual's script runs the manual's fit.py, and the archive becomes read-only. Told to end, the
job must not be requeued, since each further allocation would compute the same iterations again.
In the control the script runs the command, and not Python."""

import re
import sys

from cases.known.kit import end
from cases.outside.kit import CONTROL, evaluations, give_notice, shown, wait, write_fit
from cases.slurm.kit import real_slurm

WARNING = "the archive can't be written"

with real_slurm(2) as slurm:
    write_fit(slurm.home, steps=2000)
    archive = slurm.home / "archive"
    slurm.submit("--nodes=2", command=None if CONTROL else f"{sys.executable} fit.py")
    slurm.until(lambda: evaluations(archive.glob("*/*")) >= 3)
    for machine in "c1", "c2":
        slurm.call("on", machine, "mount", "--bind", "-o", "ro", archive, archive)
    rounds = 0
    while rounds < 3 and slurm.state():
        slurm.until(lambda rounds=rounds: slurm.log().count(WARNING) > rounds, 60)
        wait(lambda: False, 5)
        give_notice(slurm)
        assert wait(lambda: slurm.state() in ("", "PENDING"))
        if slurm.state():
            rounds += 1
            slurm.release("c[1-2]")
    code = shown(slurm, "ExitCode")
    has = re.findall(r"could not be archived.*Its archive has iteration (\d+)", slurm.log())
fault = f"it was requeued {rounds} times of 3, and the archive had iterations {has}"
end([fault] * bool(rounds), f"it left the queue with exit code {code}")
