"""As bits-4, but the bit flips in the leader's list of the inputs that jobs need. The records on
the disks are sound, so the fit must go on after a restart of the nodes. It needs the right to trace
its own node. `control` flips nothing."""

import re
import struct
import sys
import time

from cases.cellars.heap import flip, places_of
from cases.vault.kit import CONTROL, lab, long_fit, until

with lab(archive=False) as c:
    id = c.submit(long_fit(c.root / "fit"))
    assert until(lambda: (c.status(id)["saved_evaluation"] or 0) >= 2, 90)
    c.kill()
    c.memory = "64KiB"  # So the fit waits.
    c.start()
    leader = c.running[c.whole()["leader"]].pid
    piece = min(p.name for n in c.nodes for p in c.data(n).glob("pieces-1/*input*"))
    key = re.search("[0-9a-f]+-[0-9a-f]+(?=@)", piece)[0]

    def copies():
        return [p for n in c.nodes for p in c.data(n).glob(f"pieces-1/*{key}*")]

    def lone_halves():
        """The list has only the low half of each hash."""
        high, low = (re.escape(struct.pack("Q", int(h, 16))) for h in key.split("-"))
        return places_of(leader, b"(?<!" + high + b")" + low + b"(?!" + high + b")")

    time.sleep(305)  # The list is made once an input is five minutes old.
    had, places, end = len(copies()), [], time.monotonic() + 70
    while copies() and time.monotonic() < end:
        for place in [] if CONTROL else lone_halves():  # All but one are stale.
            flip(leader, place)
            places.append(place)
        time.sleep(5)
    time.sleep(2)
    c.kill()
    c.memory = "512MiB"
    c.start()
    c.whole()
    at = c.status(id)["saved_evaluation"] or 0
    goes_on = until(lambda: (c.status(id)["saved_evaluation"] or 0) > at, 25)
    s = c.status(id)
    seen = f"{len(copies())} of {had} copies are left ({len(places)} places)"
print(f"cellars-6 {'holds' if goes_on else 'FAILS'}: {seen}; {s['state']}: {s.get('note')}")
sys.exit(not goes_on)
