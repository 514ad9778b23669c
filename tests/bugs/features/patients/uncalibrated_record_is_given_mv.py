"""A WFDB header has the gain 0, which says that the signals are not calibrated. They have 1,000
steps in a mV.

It must be refused, or a note must say that the size is a guess. In the control the header states
the gain."""

import re

from cases.reported import kit

with kit.scratch():
    code, said = kit.command(
        "ecg",
        kit.save_wfdb(kit.strip()[0], gain="1000" if kit.CONTROL else "0"),
        "--out",
        "beat.csv",
    )
    if code:
        assert not kit.CONTROL, said
        kit.verdict("reported-6", False, f"refused: {said}")
    written, is_told = kit.read_beat(), bool(re.search("calibrat|gain", said))
    kit.verdict(
        "reported-6",
        kit.error_of(written) > 0.1 and not is_told,
        f"exit 0; the R wave of V5 has {written['V5'].max():.2f} mV for 1.29; a note: {is_told}",
    )
