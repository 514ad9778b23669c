"""V2's electrode has come off, so that channel holds only the last bit's flicker of 5 uV.

It is flat, and must be left out with a note, or the record be refused. In the control it holds
exact zeros."""

import numpy as np
from cases.patient import kit

with kit.scratch():
    values = kit.strip()
    values[:, 7] = (
        0 if kit.CONTROL else 0.005 * np.random.default_rng(1).integers(-1, 2, len(values))
    )
    kit.save_wfdb("record", values, 500)
    code, said = kit.command("ecg", "record.hea", "--out", "beat.csv")
    if code:
        assert "V2" in said and not kit.CONTROL, said
        kit.verdict("patient-3", False, f"refused: {said}")
    beat = kit.read_beat("beat.csv")
    if "V2" not in beat:
        kit.verdict("patient-3", '"V2"' not in said, "V2 is left out")
    sizes = ", ".join(f"{lead} {np.ptp(beat[lead]):.3f} mV" for lead in ("V1", "V2", "V3"))
    notes = [line for line in said.splitlines()[1:] if "V2" in line]
    kit.verdict(
        "patient-3",
        True,
        f"exit 0, and the beat has V2 as a recording: {sizes}; notes on V2: {notes}",
    )
