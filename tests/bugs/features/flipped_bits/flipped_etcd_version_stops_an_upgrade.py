"""Three machines of 0.2.0 have a saved result, and are stopped for an upgrade. One bit has flipped
on one keeper's disk, in the note that names its etcd, so 3.4 reads as 3.5. Three keepers must
restart unattended with one damaged disk. `control` flips a bit in the note's first word."""

import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, NEW, begin, old_program, stop, use
from cases.records.keepers import conclude, finish, missing, start, why

with lab(3) as c:
    use(old_program("1d86bb1"))
    start(c)
    jobs = [finish(c, 1)]
    stop(c)
    use(NEW)
    note = c.data("h2") / "records/etcd-version"
    text = bytearray(note.read_bytes())
    text[0 if CONTROL else len("etcd Version: 3.")] ^= 1
    note.write_bytes(text)
    begin(c)
    time.sleep(5)
    if not until(c.status, 30):
        ended = "" if c.alive("h2") else f"; h2 has ended: {c.log('h2').splitlines()[-1]}"
        conclude(f"nothing is served after 35 s: {why(c)}{ended}", "")
    conclude(missing(c, jobs), "the cluster serves")
