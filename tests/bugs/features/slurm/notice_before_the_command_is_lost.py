"""The manual's script does other work first, and the notice of its time limit comes then.

No step is there to get it. The fit then runs into the limit, and the job is never requeued.
Right: the job returns to the queue. In the control the fit starts at once, and gets the notice.
It uses Slurm's own clock, and takes up to three minutes.
"""

import re

from cases.connectors.kit import CONTROL, end
from cases.outside.kit import shown, wait, write_fit
from cases.slurm.kit import real_slurm

COMMAND = "adhex run fit.toml --slurm --archive archive --out result"

with real_slurm(2) as slurm:
    write_fit(slurm.home, 5000, steps=4000)
    # Slurm looks at its limits every 30 s, so the notice comes within that time of the start.
    slurm.submit("--nodes=2", "--time=2", command=COMMAND if CONTROL else f"sleep 45; {COMMAND}")
    slurm.until(lambda: slurm.state() == "RUNNING", 60)
    assert wait(lambda: slurm.state() in ("", "PENDING"), 240), "the limit never came"
    state = shown(slurm, "JobState")
    assert not (slurm.home / "result").exists(), "the fit ended too soon"
    assert state == "PENDING" or re.search("DUE TO TIME LIMIT", slurm.log()), slurm.log()
end(
    15,
    state != "PENDING" and f"the job has left the queue as {state}, with its fit unfinished",
    "it was requeued",
)
