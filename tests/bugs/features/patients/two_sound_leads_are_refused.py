"""A monitor's leads II and V1, with an atrial pacemaker's spikes behind a low-pass of 40 Hz.

Both show every complex, so the record must be read. In the control the spikes have 1 mV, not 3.
"""

import numpy as np
from cases.wards import kit
from scipy import signal

ONSETS = 0.45 + 0.9 * np.arange(11)

with kit.scratch():
    spikes = np.zeros(len(kit.TIMES))
    spikes[np.rint((ONSETS - 0.19) * 500).astype(int)] = 1
    spikes = signal.lfilter(*signal.butter(2, 40, fs=500), spikes)
    spikes *= (1 if kit.CONTROL else 3) / spikes.max()
    eight = kit.beats(kit.SINUS, ONSETS) + np.outer(spikes, kit.VIEWS @ (0.5, 0.8, -0.2))
    table = kit.save_table("ecg.csv", ["II,V1"], kit.twelve(eight)[:, [1, 6]])
    code, said = kit.command("ecg", table, "--rate", 500, "--out", "beat.csv")
    kit.verdict(7, code and said, "it is read")
