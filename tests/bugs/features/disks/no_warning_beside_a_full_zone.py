"""Five machines in three zones. Zone `c` is one machine with a small disk, which the jobs fill. If
`status` then shows no warning, zone `a` is lost, and jobs must go on unattended. If it warns, room
is made first, and it must stop warning."""

import os
import time

from cases.harness.hosts import job, sh, until
from cases.witness.kit import CONTROL, verdict, zoned

os.environ["ADHEX_ACCEPT"] = "all"

with zoned("abcab", disk_mib=600) as c:

    def calm():
        return (s := c.status()) and all("false suspicions" in w for w in s["warnings"])

    def large(number):
        return job(c.root / f"job{number}", shape=(48, 48, 24), steps=100, seed=number)

    if not CONTROL:
        sh("fallocate", "-l", "400M", c.disk("h2") / "filler")
    c.up()
    for number in range(24):
        assert c.result(c.submit(large(number)))["rc"] == 0
    time.sleep(10)
    assert CONTROL or "full" in c.node("h2")["note"], c.node("h2")
    if warned := not until(calm, 20):
        c.unfill("h2")
        if not until(calm, 60):
            verdict(
                False, f"status still warns, though all disks have room: {c.status()['warnings']}"
            )
    c.destroy("h0", "h3")
    time.sleep(5)
    sent = c("submit", large(99), limit=60)
    served = sent["rc"] == 0 and c.result(sent["out"][0]["id"], limit=40)["rc"] == 0
    verdict(
        served,
        f"status {'warned until there was room' if warned else 'had no warning'}. Zone a was then "
        f"lost, and a new job {'ended' if served else f'had no result in 60 s: {c.warnings()}'}",
    )
