"""Four machines stand in three zones. One reaches only the leader, which shares its zone, and the
clients. A gradient of two beats that is put on it must be saved or moved, since three sound
machines are idle. That node then crashes 3,000 steps into the reverse pass, which must not cost the
whole run. In the control no link is cut. Needs what harness/hosts.py needs."""

from cases.harness.hosts import lab, until
from cases.ledger.kit import sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, now, saved, seen

SHAPE, STEPS = (80, 80, 48), 4000


def start(c, host, zone):
    c.start(host, before=["sh", "-c", f'exec "$@" --zone {zone}', "sh"], memory="2GiB")


with lab(3) as c:
    for node in c.nodes:
        start(c, node, f"z{node}")
    leader = until(c.whole, 60)["leader"]
    start(c, odd := c.add_host("a0"), f"z{leader}")
    assert until(lambda: c.whole([*c.nodes, odd]), 30)["leader"] == leader
    path = sheet(c.root / "job.toml", "gradient", SHAPE, (1, 1, 1), STEPS)
    text = path.read_text()
    path.write_text(text + text[text.index("[[beat]]") :])  # A second beat.
    for attempt in range(4):  # Until one is put on that node.
        id = c.submit(path, "--queue", f"q{attempt}")
        if seen(c, id, lambda s: s["nodes"], 30)["nodes"] == [odd]:
            break
    if not CONTROL:
        c.cut([odd], [n for n in c.nodes if n != leader])
    for other in range(1, int(id)):
        c.one("cancel", other)
    began, saves, words = now(), {}, set()

    def late(s):
        saves.setdefault(saved(s)[2:], round(now() - began))
        words.update(w[:140] for w in [*s["warnings"], s["note"]] if w)
        return s["phase"] == "reverse" and s["step"] < STEPS - 3000

    s = seen(c, id, late, 150, 0.1)
    assert s["state"] == "running", s
    crashed = now() - began
    c.kill(s["nodes"][0])
    if s["nodes"] != [odd]:
        start(c, s["nodes"][0], f"z{s['nodes'][0]}")
    after = seen(c, id, lambda t: t["beat"] == 1 and t["recoveries"], 150, 0.3)
    back = after["recoveries"][-1]
verdict(
    back["saved_phase"] == "reverse",
    f"{len(saves) - 1} saves were shown in {crashed:.0f} s. A crash of {s['nodes'][0]} in reverse "
    "step "
    f"{s['step']} of {STEPS} went back to {back['saved_phase']} step {back['saved_step']}, and "
    "redid "
    f"{back['redone_cell_steps'] // (80 * 80 * 48)} steps. The job's notes: {sorted(words)}",
)
