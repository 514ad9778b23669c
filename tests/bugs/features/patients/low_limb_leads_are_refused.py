"""A sound record has limb leads of at most 0.2 mV, as in amyloidosis, and is stored in steps of 5
uV. Before they were rounded, its limb leads were exactly each other's sums.

It must give the beat. The control has limb leads of 1 mV."""

import numpy as np
from cases.patient import kit

with kit.scratch():
    values = kit.strip()
    values[:, :6] *= (1 if kit.CONTROL else 0.2) / np.ptp(values[:, :6], axis=0).max()
    kit.save_wfdb("record", values, 500)
    code, said = kit.command("ecg", "record.hea", "--electrodes-checked", "--out", "beat.csv")
    kit.verdict(
        "patient-15",
        code or [*kit.read_beat("beat.csv")] != kit.LEADS,
        f"exit {code}: {said.splitlines()[0]}",
    )
