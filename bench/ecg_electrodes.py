"""How often `adhex.ecg` notices exchanged electrodes in real records, and refuses sound ones.

It also prints the factor that these records would give as the command's `_USUAL`.
"""

import argparse
import re
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
from adhex._ecg_beats import Hints, MedianBeat, median_beat
from adhex._ecg_electrodes import EIGHT, check_electrodes, faults, slopes_of
from adhex._ecg_files import read_strip
from adhex._errors import BadInputError


def beat_of(file: Path) -> MedianBeat | None:
    strip = read_strip(argparse.Namespace(record=file, rate=0, unit=None, gain=0, window=None))
    if not {*EIGHT} <= {*strip.names}:
        return None
    try:
        eight = strip.values[:, [strip.names.index(name) for name in EIGHT]]
        return median_beat(eight, strip.rate, Hints())
    except BadInputError:
        return None


def answer(beat: MedianBeat) -> str:
    try:
        return "noted" if check_electrodes(EIGHT, beat) else "passed"
    except BadInputError:
        return "refused"


def kind_of(fault: str) -> str:
    chest = [int(number) for number in re.findall(r"V(\d)", fault)]
    if len(chest) == 2:
        return "neighbours on the chest" if chest[1] - chest[0] == 1 else "others on the chest"
    return "an inverted lead" if "inverted" in fault else "chest and limb" if chest else fault


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", metavar="HEA")
    beats = [beat for file in parser.parse_args().records if (beat := beat_of(file))]
    counts = {"no fault": Counter(map(answer, beats))}
    for fault, matrix in faults().items():
        harmed = (replace(beat, values=beat.values @ matrix.T) for beat in beats)
        counts.setdefault(kind_of(fault), Counter()).update(map(answer, harmed))
    print(f"{f'% of {len(beats)} records':50}{'refused':>9}{'noted':>9}{'passed':>9}")
    for kind, count in counts.items():
        shares = (100 * count[one] / count.total() for one in ("refused", "noted", "passed"))
        print(f"{kind:50}", *(f"{share:8.1f}" for share in shares))
    # Tyler's estimate of the covariance, in which each record counts alike.
    squares, usual = [(one := slopes_of(beat.values)).T @ one for beat in beats], np.eye(8)
    for _ in range(20):
        usual = np.sum([one / np.trace(np.linalg.solve(usual, one)) for one in squares], axis=0)
        usual /= np.trace(usual)
    print(np.round(1000 * np.linalg.cholesky(usual)).astype(int).tolist())


if __name__ == "__main__":
    main()
