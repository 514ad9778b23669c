"""Bigeminy: 450 ms after each sinus beat comes an ectopic one of 1.5 mV, about 150 ms long.

The sinus beat must end before that complex, and --like must find it. In the control it is 100 ms.
"""

import numpy as np
from cases.wards import kit

SIGMA = 0.02 if kit.CONTROL else 0.03
ONSETS = 0.45 + 1.5 * np.arange(7)

with kit.scratch():
    eight = kit.beats(kit.SINUS, ONSETS) + kit.beats(kit.broad(SIGMA), ONSETS + 0.45)
    record, faults = kit.save_wfdb(kit.twelve(eight)), []
    code, said = kit.command("ecg", record, "--like", ONSETS[2] + 0.04, "--out", "beat.csv")
    assert code == 0, said
    beat = kit.read_beat()
    if (late := abs(beat[200:]).max()) > 1:
        faults.append(f"the sinus beat lasts {len(beat)} ms, and holds the next R of {late:.2f} mV")
    top = ONSETS[2] + 0.45 + 2.6 * SIGMA
    code, said = kit.command("ecg", record, "--like", top, "--out", "ectopic.csv")
    if code:
        faults.append(f"--like at an ectopic beat's top gives: {said}")
    kit.verdict(1, "; ".join(faults), "both shapes are found, and kept apart")
