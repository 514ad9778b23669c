"""The planted strips of bench/ecg_strips.py, as the command reads them."""

import re
import sys
from pathlib import Path

import numpy as np
from cases.wards import kit

sys.path.append(str(Path(__file__).resolve().parents[4] / "bench"))
import ecg_strips

CONTROL = kit.CONTROL


def judge(bug, strip, width, *options):
    """The written complex, of `width` ms, must be the heart's, unless the strip is refused."""
    with kit.scratch():
        table = kit.save_table("ecg.csv", [",".join(ecg_strips.EIGHT)], strip.recorded)
        words = table, "--rate", strip.rate, "--electrodes-checked", *options, "--out", "beat.csv"
        code, said = kit.command("ecg", *words)
        if code:
            assert not CONTROL, said
            print(f"{bug} holds: refused: {said}")
            return
        written = kit.read_beat()
    begins = round(1000 * float(re.search(r"begin at ([\d.]+)", said)[1]))
    onset = round(strip.onsets[abs(strip.onsets - begins).argmin()])
    true = strip.clean[min(begins, onset) : onset + round(width)]
    written = np.pad(written, [(max(begins - onset, 0), 0), (0, 0)])[: len(true)]
    error = np.linalg.norm(written - true) / np.linalg.norm(true)
    words = f"the beat begins {begins - onset} ms after the heart's, and is {error:.0%} off"
    print(f"{bug} {'FAILS' if error > 0.1 else 'holds'}: {words}")
    sys.exit(bool(error > 0.1))
