"""A sound record of 10 s is followed by a second in which all twelve leads have a square pulse of 1
mV, as some recorders export it.

It must give the right beat, or be refused with the pulse or `--window` named. The control has no
pulse in that second."""

import re

import numpy as np
from cases.reported import kit

with kit.scratch():
    tail = np.zeros((500, 12))
    tail[200:300] = 0 if kit.CONTROL else 1
    code, said = kit.command(
        "ecg", kit.save_wfdb(np.vstack([kit.strip()[0], tail])), "--out", "beat.csv"
    )
    if code:
        kit.verdict(
            "reported-9", not re.search("pulse|calibrat|--window", said), f"refused: {said}"
        )
    error = kit.error_of(kit.read_beat())
    kit.verdict("reported-9", error > 0.1, f"exit 0; the beat is {error:.0%} off")
