"""A WFDB record has its limb leads at 250 Hz, and its chest leads at 500 Hz, with two samples in a
frame.

All twelve are sound standard leads, and must be in the beat. The control has all of them at 500 Hz.
"""

from pathlib import Path

import numpy as np
from cases.patient import kit

with kit.scratch():
    steps = np.rint(200 * kit.strip()).astype("<i2").reshape(-1, 2, 12)
    counts = [2 if kit.CONTROL else 1] * 6 + [2] * 6
    np.hstack([steps[:, :count, lead] for lead, count in enumerate(counts)]).tofile("record.dat")
    lines = [
        f"record.dat 16x{count} 200/mV 16 0 0 0 0 {lead}"
        for lead, count in zip(kit.LEADS, counts, strict=False)
    ]
    Path("record.hea").write_text("\n".join([f"record 12 250 {len(steps)}", *lines]) + "\n")
    code, said = kit.command("ecg", "record.hea", "--out", "beat.csv")
    assert code == 0, said
    beat = kit.read_beat("beat.csv")
    kit.verdict(
        "patient-16",
        [*beat] != kit.LEADS,
        f"the beat has {', '.join(beat)}; {said.splitlines()[1]}",
    )
