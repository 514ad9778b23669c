"""Sixteen machines in three zones have five keepers, as 2, 2 and 1. One keeper's machine fails. As
soon as `status` shows it down, with no warning, another zone is lost. Jobs must go on
unattended."""

import collections
import signal
import time

from cases.harness.hosts import job, now, until
from cases.witness.kit import CONTROL, verdict, zoned

with zoned("abc" * 5 + "a") as c:
    c.up()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0

    def calm(down=()):
        s = c.status()
        shown = s and {n["name"] for n in s["nodes"] if n["state"] != "up"} == set(down)
        return (
            s if shown and not [w for w in s["warnings"] if "false suspicions" not in w] else None
        )

    status = until(calm, 60)
    seats = collections.Counter(c.zone[keeper] for keeper in status["keepers"])
    zone = next(z for z in "abc" if seats[z] == 2 and z != c.zone[status["leader"]])
    others = [k for k in status["keepers"] if c.zone[k] != zone and k != status["leader"]]
    failed, began = [] if CONTROL else others[:1], now()
    c.kill(*failed, number=signal.SIGSTOP)
    time.sleep(2)
    status = until(lambda: calm(failed), 60, 0.1)
    if not status:
        verdict(False, f"status still warns after a minute: {c.warnings()}")
    waited = now() - began
    c.destroy(*(n for n in c.nodes if c.zone[n] == zone))
    sent = c("submit", job(c.root / "second", seed=2), limit=75)
    served = sent["rc"] == 0 and c.result(sent["out"][0]["id"], limit=40)["rc"] == 0
    said = "" if served else ": " + c("status", "--timeout", 3)["err"].strip().split("\n")[-1]
    verdict(
        served,
        f"status had no warning {waited:.1f} s after {failed or 'nothing'} failed. Zone {zone} was "
        f"then lost, and a new job {'ended' if served else 'was not taken in 75 s'}{said}",
    )
