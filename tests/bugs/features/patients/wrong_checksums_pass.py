"""A WFDB record's signal file was written again with half the gain, and its header was not. All
twelve checksums disagree.

It must be refused, or at least the checksums must be named. The control has the file that the
header describes."""

import numpy as np
from cases.reported import kit

with kit.scratch():
    values = kit.strip()[0]
    record = kit.save_wfdb(values)
    if not kit.CONTROL:
        np.rint(500 * values).astype("<i2").tofile("record.dat")
    code, said = kit.command("ecg", record, "--out", "beat.csv")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("reported-5", False, f"refused: {said}")
    error = kit.error_of(kit.read_beat())
    kit.verdict(
        "reported-5",
        error > 0.1 and "checksum" not in said,
        f"exit 0; the beat is {error:.0%} off; checksums are named: {'checksum' in said}",
    )
