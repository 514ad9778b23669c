"""A table has the limb leads of a strip's first 5 s beside the chest leads of its last 5 s, as a
chart of 6 x 2 leads is digitised, and as recorders with six channels take them.

It must be refused, as limb leads that were not recorded together are, or give the true beat in all
leads that it writes. In the control all leads are of the first 5 s."""

import numpy as np
from cases.reported import kit

with kit.scratch():
    values = kit.strip(0.94)[0]
    rows = np.column_stack(
        [values[:2500, :6], values[:2500, 6:] if kit.CONTROL else values[2500:, 6:]]
    )
    np.savetxt("record.csv", rows, "%.4f", ",", header=",".join(kit.LEADS), comments="")
    code, said = kit.command("ecg", "record.csv", "--rate", 500, "--out", "beat.csv")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("reported-3", "exchanged" in said, f"refused: {said}")
    written = kit.read_beat()
    sizes = {
        name: round(float(np.ptp(written[name][:150])), 2)
        for name in ("II", "V5")
        if name in written
    }
    error = kit.error_of(written)
    kit.verdict(
        "reported-3", error > 0.2, f"exit 0; the complex is {error:.0%} off, and spans {sizes} mV"
    )
