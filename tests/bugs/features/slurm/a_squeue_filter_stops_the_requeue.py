"""The user's shell has SQUEUE_PARTITION set to another partition, and sbatch passes it on. At the
time limit's notice, the manual's script must requeue the job. In the control it is not set."""

import os

from cases.crowd.kit import CONTROL, end
from cases.outside.kit import give_notice, last_shown, shown, wait, write_fit
from cases.slurm.kit import real_slurm

with real_slurm(2) as slurm:
    write_fit(slurm.home)
    if not CONTROL:
        os.environ["SQUEUE_PARTITION"] = "urgent"
    slurm.submit("--nodes=2")
    os.environ.pop("SQUEUE_PARTITION", None)
    slurm.until(lambda: last_shown(slurm.log()) >= 1)
    give_notice(slurm)
    assert wait(lambda: slurm.state() in ("", "PENDING"))
    state, code = slurm.state(), shown(slurm, "ExitCode")
end(not state, f"the job is {state or 'gone'}, with exit code {code}")
