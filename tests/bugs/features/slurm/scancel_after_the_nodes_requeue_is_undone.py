"""The script's machine is set down, and the nodes requeue the job. The user then cancels it, and it
must leave the queue. In the control no machine is set down."""

from cases.known.kit import end
from cases.outside.kit import CONTROL, last_shown, shown, wait, write_fit
from cases.slurm.kit import real_slurm

with real_slurm(3) as slurm:
    write_fit(slurm.home, steps=2000)
    slurm.submit("--nodes=2")
    slurm.until(lambda: last_shown(slurm.log()) >= 1)
    if not CONTROL:
        slurm("scontrol", "update", "NodeName=c1", "State=DOWN", "Reason=failed")
        slurm.until(lambda: shown(slurm, "Restarts") != "0")
    slurm("scancel", slurm.id)
    assert wait(lambda: slurm.state() in ("", "PENDING"))
    state = slurm.state()
end([f"the cancelled job is {state}"] * bool(state), "it stayed cancelled")
