"""Three machines have a saved result. In a power cut one bit flips on one keeper's disk, in the
note that names its etcd, so 3.4 reads as 3.5. Three keepers must restart unattended with one
damaged disk. `control` flips a bit in the note's first word."""

import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin
from cases.records.keepers import conclude, finish, missing, start, why

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    c.kill(*c.nodes)
    notes = [
        file
        for file in c.data("h2").glob("records/member-*/*")
        if file.is_file() and file.read_bytes().startswith(b"etcd Version: ")
    ]
    assert len(notes) == 1, notes
    text = bytearray(notes[0].read_bytes())
    text[0 if CONTROL else len("etcd Version: 3.")] ^= 1
    notes[0].write_bytes(text)
    begin(c)
    time.sleep(5)
    if not until(c.status, 30):
        ended = "" if c.alive("h2") else f"; h2 has ended: {c.log('h2').splitlines()[-1]}"
        conclude(f"nothing is served after 35 s: {why(c)}{ended}", "")
    conclude(missing(c, jobs), "the cluster serves")
