"""A backup is restored once. Later two of three keepers lose their records in a power cut, and
the third is off. The operator restores the same backup, as `restore` allows "on any node if
nothing is served", and the cluster confirms a job. Then the third keeper boots. The cluster must
go on, and keep that job. The third keeper has a saved job of which the restore knew nothing, so
`status` must name a fork, which the operator ends as it says. `control` leaves out the first
restore."""

import shutil
import sys
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, wrong_ones
from cases.records.keepers import conclude, finish, settle, sound, start

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    if not CONTROL:
        assert records(c, "h0", "restore", backup)["rc"] == 0
        settle(c)
    earlier = finish(c, 2)[0]
    time.sleep(2)
    c.kill(*c.nodes)
    for node in ("h0", "h1"):
        shutil.rmtree(c.data(node) / "records")
    begin(c, "h0", "h1")
    time.sleep(4)
    assert records(c, "h0", "restore", backup)["rc"] == 0
    jobs.append(finish(c, 3))

    if "power-cut" in sys.argv:
        time.sleep(4)
        c.kill("h0", "h1")
        begin(c, "h2", "h0", "h1")
    else:
        begin(c, "h2")
    time.sleep(10)
    status = until(c.status, 30)
    is_named = status and any("have forked" in warning for warning in status["warnings"])
    stopped = not is_named or wrong_ones(c, jobs)
    c.kill("h2")
    (c.data("h2") / "records").rename(c.disk("h2") / "unwanted")
    begin(c, "h2")
    stopped = stopped or not until(lambda: sound(c), 30)
    wrong = wrong_ones(c, jobs)
    conclude(
        (stopped or wrong)
        and f"after job {earlier} came job {jobs[1][0]}. The keeper's return "
        f"{'stopped or silently changed' if stopped else 'did not stop'} the cluster; "
        + (wrong[0] if wrong else "the jobs came back"),
        "the cluster went on, with its jobs",
    )
