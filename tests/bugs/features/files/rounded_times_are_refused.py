"""A table at 360 Hz has its times in s with three decimals, as WFDB's own rdsamp prints them.

It must give the beat, at the latest with `--rate 360`. The control has six decimals.
"""

import numpy as np
from cases.patient import kit

with kit.scratch():
    values = kit.strip(360)
    times = [f"{row / 360:.{6 if kit.CONTROL else 3}f}" for row in range(len(values))]
    kit.save_table("record.csv", ["time (s)", *kit.LEADS], [times, *values.T])
    for options in [], ["--rate", 360]:
        code, said = kit.command("ecg", "record.csv", "--out", "beat.csv", *options)
        if not code:
            peak = np.argmax(kit.read_beat("beat.csv")["V5"])
            kit.verdict(
                "patient-12",
                not 35 < peak < 55,
                f"{said.splitlines()[0]}; the R wave is at {peak} ms",
            )
    kit.verdict("patient-12", True, f"refused, even with --rate: {said}")
