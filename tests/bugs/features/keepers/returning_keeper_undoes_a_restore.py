"""A backup is restored once. Later two of three keepers lose their records in a power cut, and
the third is off. The operator restores the same backup, as `restore` allows "on any node if
nothing is served", and the cluster confirms a job. Then the third keeper boots. The cluster must
go on, and keep that job. The third keeper has a saved job of which the restore knew nothing, so
`status` must name a fork. The operator fetches that job, and ends the fork as `status` says.
`control` leaves out the first restore."""

import shutil
import sys
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, wrong_ones
from cases.records.keepers import conclude, finish, settle, sound, start, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    if not CONTROL:
        assert records(c, "h0", "restore", backup)["rc"] == 0
        settle(c)
    earlier = finish(c, 2)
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

    def is_named():
        return any("have forked" in warning for warning in (c.status() or {}).get("warnings", []))

    if not until(is_named, 30):
        conclude(f"no fork is named: {c.status() or why(c)}", "")
    jobs.append(finish(c, 4))
    wrong = wrong_ones(c, jobs)

    c.kill("h0", "h1")
    time.sleep(4)
    assert records(c, "h2", "accept-loss")["rc"] == 0
    wrong += wrong_ones(c, [earlier], 60)

    c.kill("h2")
    (c.data("h2") / "records").rename(c.disk("h2") / "unwanted")
    begin(c)
    if not until(lambda: sound(c), 60):
        conclude(f"the fork did not end: {c.status() or why(c)}", "")
    wrong += wrong_ones(c, jobs)
    conclude(wrong and wrong[0], "the cluster went on, and each side kept its jobs")
