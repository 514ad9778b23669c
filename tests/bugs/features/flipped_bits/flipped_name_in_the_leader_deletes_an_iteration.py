"""As bits-4, but the bit flips in the leader's list of a waiting fit's saved arrays. The records on
the disks are sound, so the fit must go on from that iteration once the nodes have the memory. It
needs the right to trace its own node. `control` flips nothing."""

import re
import struct
import sys
import time

from cases.cellars.heap import flip, places_of
from cases.vault.kit import CONTROL, lab, long_fit, until

with lab(archive=False) as c:
    id = c.submit(long_fit(c.root / "fit"))
    assert until(lambda: (c.status(id)["saved_evaluation"] or 0) >= 4, 120)
    c.kill()
    c.memory = "64KiB"
    c.start()
    leader = c.running[c.whole()["leader"]].pid
    time.sleep(12)
    at = c.status(id)["saved_evaluation"]

    def copies(stem):
        return [p for n in c.nodes for p in c.data(n).glob(f"pieces-1/{stem}*")]

    _, job, epoch, save, name, _ = max(p.name for p in copies("precious-*-value")).split("-", 5)
    stem = f"precious-{job}-{epoch}-{save}-{name}-"
    # An ItemId with a name of this length, beside another of the job. The bit is in its save.
    item = re.escape(struct.pack("QII", int(job), int(epoch), int(save))) + b".{8}"
    item += re.escape(struct.pack("Q", len(name))) + b".{16}"
    other = re.escape(struct.pack("QI", int(job), int(epoch)))
    pattern = item + b"(?=" + other + b")|(?<=" + other + b".{36})" + item
    had, places = len(copies(stem)), places_of(leader, pattern)
    assert places
    # Freed memory has stale copies, so they are tried one at a time.
    for place in places[:1] if CONTROL else places:
        if place not in places_of(leader, pattern):
            continue
        CONTROL or flip(leader, place + 14)
        if until(lambda: not copies(stem), 20):
            break
    time.sleep(2)
    left = len(copies(stem))
    c.kill()
    c.memory = "512MiB"
    c.start()
    c.whole()
    goes_on = until(lambda: c.status(id)["saved_evaluation"] > at, 70)
    s = c.status(id)
    seen = f"{left} of {had} pieces of {name} were left ({len(places)} places), at evaluation {at}"
holds = goes_on and left
print(f"cellars-5 {'holds' if holds else 'FAILS'}: {seen}; {s['state']}: {s.get('note')}")
sys.exit(not holds)
