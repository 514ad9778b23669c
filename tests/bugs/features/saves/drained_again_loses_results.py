"""Three of nine nodes have been drained. A script resumes them, and soon drains them again.
Meanwhile their packets to the leader are lost, for about a second, and no node is marked down.
Whenever `status` says "drained: it can be stopped and forgotten", doing so must lose nothing. The
case tries for up to 90 s, and stops the three for good at the first try in which they have the only
copies of a piece. With `faultless` no packet is lost. In the control none is either, and the second
drain comes 2 s later. Needs what harness/hosts.py needs."""

import collections
import signal
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.ledger.kit import files
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, now, outcome

with lab(9, shim=True) as c:
    keepers = set(c.up()["keepers"])
    ids = []
    for seed in range(12):
        path = job(c.root / f"job{seed}", seed=seed, steps=2000)
        path.write_text('accept=["all"]\n' + path.read_text())
        ids.append(c.submit(path))
    assert all(outcome(c, id)["saved"] for id in ids)
    time.sleep(5)
    holders = collections.defaultdict(tuple)
    for node in c.nodes:
        for name in {name for id in ids for name in files(c, [node], f"precious-{id}-")}:
            holders[name] += (node,)
    pieces, groups = set(holders), collections.Counter(holders.values())
    three = min(groups, key=lambda group: (len(keepers & set(group)), -groups[group]))
    stay = set(c.nodes) - set(three)

    def order(verb):
        for process in [c.spawn("cluster", verb, node) for node in three]:
            assert process.communicate() and process.returncode == 0, verb

    def drained():
        nodes = (c.status() or {}).get("nodes", [])
        return set(three) <= {n["name"] for n in nodes if n["note"].startswith("drained")}

    tries = untrue = 0
    end = now() + (30 if CONTROL else 90)
    while True:
        order("drain")
        asked = now()
        assert until(lambda: drained() and not files(c, three, "precious"), 60, 0.1)
        if now() > end:
            break
        leader = until(c.status, 30)["leader"]
        time.sleep(
            max(0, asked + 3.5 - now())
        )  # From 3 to 6 s after a change, pieces move at once.
        if not CONTROL and "faultless" not in sys.argv:
            c.cut(three, [leader], both=False)
        order("resume")
        time.sleep(2) if CONTROL else until(lambda: pieces - files(c, stay), 0.8, 0.005)
        for node in stay:  # The pieces are tiny. Large ones would take this long to leave.
            c.fail(node, "fsync", wait_ms=200)
        order("drain")
        tries += 1
        if at_once := drained():
            c.kill(*three, number=signal.SIGSTOP)  # Only to look at the disks.
        c.heal()
        for node in stay:
            c.fail(node)
        if at_once:
            untrue += bool(files(c, three, "precious"))
            time.sleep(0.3)
            if pieces - files(c, stay):
                break
            c.kill(*three, number=signal.SIGCONT)
        order("resume")
        time.sleep(7)
    c.kill(*three)
    until(lambda: all(c("cluster", "forget", node)["rc"] == 0 for node in three), 20)
    time.sleep(5)
    lost = [r for id in ids if not isinstance(r := outcome(c, id, 25), dict)]
    gone = pieces - files(c, stay)
verdict(
    not lost and not gone and not untrue,
    f"in {untrue} of {tries} tries status showed {three} as drained while their disks had pieces. "
    f"After they were stopped and forgotten, {len(gone)} of {len(pieces)} pieces and {len(lost)} "
    "of "
    f"{len(ids)} released results were lost {lost[:2]}",
)
