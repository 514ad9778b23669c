"""Twelve leads of one time. Five times, a tug at the cables throws V2 and V3 up by 3 mV.

All leads show all beats, so the record must be read, with or without those two leads.
In the control the tugs have 1 mV.
"""

import numpy as np
from cases.wards import kit

with kit.scratch():
    eight = kit.beats(kit.SINUS, 0.45 + 0.9 * np.arange(11))
    lags = kit.TIMES[:, None] - [1.0, 2.7, 4.6, 6.3, 8.2]
    eight[:, 3:5] += (1 if kit.CONTROL else 3) * np.exp(-0.5 * (lags / 0.02) ** 2).sum(1)[:, None]
    code, said = kit.command("ecg", kit.save_wfdb(kit.twelve(eight)), "--out", "beat.csv")
    kit.verdict(6, code and said, "it is read")
