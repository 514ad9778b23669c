"""Four machines are in three zones. The fourth is a spot machine, which leaves with notice and is
followed by one in the next zone, thirteen times. Four machines have three keepers, so the
cluster must go on without any zone. With `control` that happens ten times."""

import signal

from cases.porters.kit import CONTROL, fleet, job, until, verdict

with fleet() as c:
    for host, zone in zip([*c.nodes, spot := "spot"], "xyzx", strict=True):
        c.start(host, zone=zone, notice=60)
    assert c.calm(), c.said()
    id = c.submit(job(c.root / "job"))
    bits = c.result(id)["bits"]
    for number in range(10 if CONTROL else 13):
        assert c.calm(bear=["its loss would stop"]), c.said()
        c.kill(spot, number=signal.SIGTERM)
        c.destroy(spot)
        c.start(spot := f"spot{number}", zone="xyz"[number % 3], notice=60)
    assert until(lambda: c.node(spot).get("state") == "up", 60), c.said()
    until(lambda: (s := c.status()) and len(s["keepers"]) > 3, 20)
    c.calm(60)
    before = f"keepers {c.last['keepers']}, warnings {c.last['warnings']}"
    c.destroy("h0", spot)
    served = c.result(id, limit=45).get("bits") == bits
    verdict(served, f"{before}. Without zone x the result was served: {served}")
