"""Three machines. h0 is replaced as operating.md says, and the old machine is left switched off.
After a power cut it boots too. All three keepers are back with sound disks, so the cluster must
restart. Which of the two a keeper talks to is a race, so there are up to 20 power cuts. With
`control` the old machine stays off."""

import random
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, stop, wrong_ones
from cases.records.keepers import conclude, finish, settle, start, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    stop(c, "h0")
    c.start(c.add_host("h9"), name="h0")
    time.sleep(3)
    settle(c)
    jobs.append(finish(c, 2))
    hosts = ["h1", "h2", "h9", *["h0"] * (not CONTROL)]
    for cut in range(1, 21):
        c.kill(*[host for host in hosts if c.alive(host)])
        for host in random.sample(hosts, len(hosts)):
            c.start(host, name="h0" if host == "h9" else host)
        if not until(c.status, 90):
            words = why(c)
            if not CONTROL:
                stop(c, "h0")
            cured = bool(until(c.status, 60))
            conclude(
                f"90 s after cut {cut}: {words}. Without the old machine it serves: {cured}", ""
            )
        time.sleep(2)
    conclude(wrong_ones(c, jobs), "it has restarted each time")
