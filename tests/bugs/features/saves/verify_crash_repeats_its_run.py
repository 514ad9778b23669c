"""The node of a `verify` crashes 3,000 steps into a reverse pass of 4,000. That run must not start
again. The control is a gradient of the same job. Needs what harness/hosts.py needs."""

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, outcome, saved, seen

with lab(3) as c:
    c.up()
    more = "[resources]\nsave_every=256"
    path = sheet(c.root / "job.toml", "gradient", (64, 64, 32), (1, 1, 1), 4000, more=more)
    command, id = c.spawn("submit" if CONTROL else "verify", path, "--cluster", c.file), 1
    s = seen(c, id, lambda s: s["stage"] == "reverse" and 0 < s["step"] < 1000, 150, 0.01)
    assert s["state"] == "running", s
    c.kill(s["nodes"][0])
    c.start(s["nodes"][0])
    t = seen(c, id, lambda t: t["recoveries"], 60)
    back = (t if t["recoveries"] else outcome(c, id))["recoveries"][0]
    command.kill()
verdict(
    back["saved_phase"] == "reverse" or back["saved_evaluation"] > s["evaluation"],
    f"with save_every = 256, {saved(s)} was shown as saved in reverse step {s['step']} of run "
    f"{s['evaluation']}. The crash went back to {back['saved_phase']} step {back['saved_step']} of "
    "run "
    f"{back['saved_evaluation']}",
)
