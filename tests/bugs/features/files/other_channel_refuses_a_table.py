"""A table has twelve leads in mV, and a column of blood pressure in mmHg.

That channel must be left out with a note, as it is in WFDB and DICOM. In the control no heading has
a unit."""

import numpy as np
from cases.patient import kit

with kit.scratch():
    values = kit.strip()
    times = 2.0 * np.arange(len(values))
    headings = (
        [*kit.LEADS, "Marker"]
        if kit.CONTROL
        else [*(f"{lead} (mV)" for lead in kit.LEADS), "ABP (mmHg)"]
    )
    other = np.sin(times / 130) if kit.CONTROL else 95 + 20 * np.sin(times / 130)
    kit.save_table("record.csv", ["time (ms)", *headings], [times, *values.T, other])
    for options in [], ["--unit", "mV", "--gain", 1, "--rate", 500]:
        code, said = kit.command("ecg", "record.csv", "--out", "beat.csv", *options)
        if not code:
            beat = kit.read_beat("beat.csv")
            kit.verdict(
                "patient-14",
                [*beat] != kit.LEADS or not 1 < beat["V5"].max() < 1.6,
                " / ".join(said.splitlines()[:2]),
            )
    kit.verdict("patient-14", True, f"refused, even with --unit, --gain and --rate: {said}")
