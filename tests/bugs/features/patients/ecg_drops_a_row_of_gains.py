"""A table's chest leads are at half gain, and the row under the leads' names says so.

A job refuses such a row, and so must adhex.ecg, unless it obeys it. The control has no such row.
"""

import numpy as np
from cases.wards import kit

ROWS = [["10mm/mV"] * 6 + ["5mm/mV"] * 6, ["gain=1"] * 6 + ["gain=0.5"] * 6]

with kit.scratch():
    values = kit.twelve(kit.beats(kit.SINUS, 0.45 + 0.9 * np.arange(11)))
    names, faults = ",".join(kit.LEADS), []
    for number, row in enumerate(ROWS):
        head = [names] if kit.CONTROL else [names, ",".join(row)]
        stored = values if kit.CONTROL else values * np.repeat([1, 0.5], 6)
        table = kit.save_table("ecg.csv", head, stored)
        code, said = kit.command("ecg", table, "--rate", 500, "--out", f"{number}.csv")
        assert not (code and kit.CONTROL), said
        if code:
            continue
        ratio = np.ptp(kit.read_beat(f"{number}.csv")[:, 10]) / np.ptp(values[:, 10])
        if abs(ratio - 1) > 0.1:
            faults.append(f'under "{row[-1]}", exit 0 and V5 has {ratio:.2f} of its size')
    kit.verdict(3, "; ".join(faults), "the row is obeyed or refused")
