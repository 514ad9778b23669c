"""The machine with the manual's script is set down while the script does other work, and no nodes
run. The job must return to the queue. In the control that happens during the fit."""

from cases.known.kit import end
from cases.outside.kit import CONTROL, last_shown, shown, wait, write_fit
from cases.slurm.kit import real_slurm

RUN = "adhex run job.json --slurm --archive archive --out result"

with real_slurm(3) as slurm:
    write_fit(slurm.home, steps=2000)
    slurm.submit("--nodes=2", command=RUN if CONTROL else f"echo other work; sleep 60; {RUN}")
    slurm.until(lambda: "other work" in slurm.log() or last_shown(slurm.log()) >= 1)
    slurm("scontrol", "update", "NodeName=c1", "State=DOWN", "Reason=failed")
    requeued = wait(lambda: shown(slurm, "Restarts") != "0", 30)
    state = shown(slurm, "JobState")
end([f"the job is {state}, and was not requeued"] * (not requeued), "it was requeued")
