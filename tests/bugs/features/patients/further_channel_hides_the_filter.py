"""A DICOM record's twelve leads all state a low-pass of 40 Hz. Its group also has a channel of
breathing, with its own filter.

The leads' low-pass must be printed as a `signal_filter`, since the fit of `fit.toml` tries none.
The control has only the leads."""

import numpy as np
from cases.patient import kit

with kit.scratch():
    values, further = kit.strip(), []
    if not kit.CONTROL:
        values = np.column_stack([values, np.sin(np.arange(len(values)) / 300)])
        further = [{"source": ("109117", "DCM", "Respiration Waveform"), "FilterHighFrequency": 2}]
    kit.save_dicom("record.dcm", values, 500, further=further)
    code, said = kit.command("ecg", "record.dcm", "--out", "beat.csv")
    assert code == 0, said
    lines = [line.strip() for line in said.splitlines() if "filter" in line or "low-pass" in line]
    kit.verdict(
        "patient-9",
        not any("low_pass = 40" in line for line in lines),
        f"exit 0; the lines on a filter are {lines}",
    )
