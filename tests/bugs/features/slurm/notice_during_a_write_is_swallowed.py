"""The manual's script runs a movie and then a long fit. Slurm's one notice comes while the movie's
result is written. The job must be requeued. In the control the notice comes during the fit."""

import json
import sys

from cases.outside.kit import CONTROL, give_notice, last_shown, shown, wait, write_fit
from cases.slurm.kit import real_slurm

COMMAND = (
    "adhex run movie.json --slurm --archive archive --out movie && "
    "adhex run job.json --slurm --archive archive --out result"
)

with real_slurm(2) as slurm:
    movie = json.loads(write_fit(slurm.home, steps=4000).read_text())
    del movie["fit"], movie["beat"][0]["observed"]
    movie["kind"], movie["time"]["steps"] = "forward", 900
    movie["grid"]["shape"] = [96, 48, 8]
    movie["beat"][0]["snapshot_interval"] = 0.025
    (slurm.home / "movie.json").write_text(json.dumps(movie))
    slurm.submit("--nodes=2", command=COMMAND)
    if CONTROL:
        assert wait(lambda: last_shown(slurm.log()) >= 1)
    else:
        assert wait(lambda: any(slurm.home.glob(".adhex-partial-*")))
    give_notice(slurm)
    assert wait(lambda: "archiving the job where it stands" in slurm.log(), 30), "no notice came"
    wait(lambda: slurm.state() != "RUNNING" or last_shown(slurm.log()) >= 10)
    holds = wait(lambda: shown(slurm, "Restarts") != "0", 5)
    state, reached = slurm.state(), last_shown(slurm.log())
print(
    f"plugs-5 {'holds' if holds else 'FAILS'}: after adhex had heard the notice, the job is "
    f"{state} and was {'' if holds else 'not '}requeued; its fit is at iteration {reached}"
)
sys.exit(not holds)
