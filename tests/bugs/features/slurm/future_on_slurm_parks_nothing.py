"""On Slurm, a program submits a long gradient to `Cluster(slurm=True, archive=...)`, and waits in
`future.result()`. The notice of the time limit comes after some saves.

The program exits with 143 and is requeued, but its archive has no step.
Right: the saved step is archived, as for `adhex.run`. That is the control.
"""

import sys
import time

from cases.connectors.kit import CONTROL, end
from cases.outside.kit import give_notice, write_fit
from cases.slurm.kit import real_slurm

PROGRAM = """import adhex
cluster = adhex.Cluster(slurm=True, archive="archive")
cluster.submit("job.json").result().save("result")
"""

with real_slurm(2) as slurm:
    write_fit(slurm.home, 0, steps=400_000)
    (slurm.home / "own.py").write_text(PROGRAM)
    slurm.submit("--nodes=2", command=f"{sys.executable} {'fit.py' if CONTROL else 'own.py'}")
    slurm.until(lambda: list(slurm.home.glob("archive/*/*.entry")), 90)
    time.sleep(20)
    assert slurm.state() == "RUNNING" and not (slurm.home / "result").exists(), "it ended too soon"
    give_notice(slurm)
    slurm.until(lambda: slurm.state() == "PENDING", 90)
    entries = slurm.home.glob("archive/*/progress-*.entry")
    step = max((int(entry.name.split("-")[5]) for entry in entries), default=0)
end(
    16,
    not step and "after 20 s of work and the notice, the archive has no step",
    f"the archive has step {step}",
)
