"""The node of a `verify` crashes each time that it has done 40% of the tangent run and its
transpose. With saves, three such rounds are enough, and it must get past them within six. The
control has no crash. Needs what harness/hosts.py needs."""

from cases.harness.hosts import lab
from cases.ledger.kit import sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, now, seen


def has_begun(s):
    """The job's own run is evaluation 0, and those two runs are the next."""
    return s["evaluation"] > 0


def is_past(s):
    return s["evaluation"] > 3


with lab(3) as c:
    c.up()
    more = "[resources]\nsave_every=256"
    path = sheet(c.root / "job.toml", "gradient", (40, 40, 16), (1, 1, 1), 4000, more=more)
    calm = c.spawn("verify", path, "--cluster", c.file)
    assert seen(c, 1, has_begun, 100, 0.01)
    began = now()
    assert seen(c, 1, is_past, 200)
    seconds = now() - began
    calm.wait()

    command, crashes = c.spawn("verify", path, "--cluster", c.file), 0
    s = seen(c, 2, has_begun, 100, 0.01)
    while not (past := seen(c, 2, is_past, 0.4 * seconds)) and crashes < 6:
        crashes += 1
        if not CONTROL:
            c.kill(s["nodes"][0])
            c.start(s["nodes"][0])
            s = seen(c, 2, lambda t, s=s: t["epoch"] > s["epoch"] and t["nodes"], 60)
    command.kill()
verdict(bool(past), f"those runs take {seconds:.1f} s, and had {crashes + 1} tries of 40% of that")
