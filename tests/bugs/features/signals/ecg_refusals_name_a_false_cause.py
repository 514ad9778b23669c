"""Ordinary ECG tables are read, or refused for their true cause. The control has the plain
table."""

import re

import numpy as np
from cases.files.probe import loss, main
from cases.public.kit import IS_CONTROL, LEADS, ecg, run_on


def findings():
    job, rows = ecg()
    rows, names = rows[:30], ",".join(LEADS)
    timed = np.c_[np.arange(30), rows]
    blocks = [
        f"Channel #: {i + 1}\nLabel: {lead}\nLow: .5Hz\nHigh: 100Hz" for i, lead in enumerate(LEADS)
    ]
    blocks = [f"{block}\nSample rate: 1000Hz\nColor: 0000FF\nScale: -7" for block in blocks]
    pins = " ".join(f"{lead}({110 + i})" for i, lead in enumerate(LEADS))
    tables = {
        "a header in capitals": (["TIME (MS)," + names.upper()], timed, ",", "."),
        "a block of lines for each channel": (
            ["[Header]", *["Remark: none"] * 20, *blocks, "[Data]"],
            rows,
            ",",
            "no row",
        ),
        "pin numbers after the names": ([pins], rows, " ", "differ in their units"),
    }
    if IS_CONTROL:
        tables = {"plain": (["time (ms)," + names], timed, ",", ".")}
    for what, (head, values, mark, false_cause) in tables.items():
        run = run_on(job, head, values, mark)
        right = loss(run) < 1e-12 if run.code == 0 else not re.search(false_cause, run.error)
        yield right, f"{what}: exit {run.code}, {run.error[:110]}"


main("ecg_refusals_name_a_false_cause", findings())
