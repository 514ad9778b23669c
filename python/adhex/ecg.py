"""From an exported ECG to its median beat, as a table that a job takes as `observed_signals`.

It needs `adhex[ecg]`, and is run as `python -m adhex.ecg`.
"""

import argparse
import json
import sys
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from ._ecg_agreement import agreed_beat
from ._ecg_beats import Hints
from ._ecg_electrodes import check_electrodes
from ._ecg_files import LONGEST_SECONDS, read_strip
from ._ecg_leads import Strip
from ._errors import BadInputError
from ._tool import finite, new_files, positive, run

_MOST_TIMES_SHOWN = 12
_HIGHEST_HZ_OF_A_COMPLEX = 100


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m adhex.ecg", description=__doc__)
    parser.set_defaults(action=_write_beat)
    add = parser.add_argument
    add("record", type=Path, help="WFDB's .hea, a DICOM waveform, or a table of named leads")
    add("--out", type=Path, required=True, help="a new .csv file")
    choose = parser.add_mutually_exclusive_group().add_argument
    choose("--like", type=finite, metavar="SECONDS", help="take the beats shaped as the one there")
    choose("--onset", type=finite, metavar="SECONDS", help="the same, and its complex begins there")
    # It answers the refusal of a pulse that may be a spike. It is unset because a wrong answer cuts
    # the complex or keeps a spike. Give it once you know the patient. See journal/median-beats.md.
    add("--paced", choices=["yes", "no"], help="whether a doubtful pulse is a pacemaker's spike")
    # Off, since exchanged electrodes give a wrong heart. Turn it on once someone has read the ECG
    # and found it sound, as in dextrocardia. See journal/exchanged-electrodes.md.
    add("--electrodes-checked", action="store_true", help="take leads that look exchanged")
    window = f"the seconds to use; at most {LONGEST_SECONDS}"
    add("--window", type=finite, nargs=2, metavar=("FROM", "TO"), help=window)
    add("--lead-in", type=int, default=0, metavar="MS", help="to keep before the QRS complex")
    add("--rate", type=positive, metavar="HZ", help="of a table with no column of times")
    add("--unit", help="of the values, after the gain; mV unless the file says another")
    add("--gain", type=positive, help="the factor from uncalibrated numbers to that unit")
    return parser


def _write_beat(options: argparse.Namespace) -> None:
    if options.out.suffix != ".csv" or options.lead_in < 0:
        raise BadInputError("--out must end in .csv, and --lead-in can't be negative")
    # The matrices are small. On a busy machine, threads that share one wait for each other.
    with new_files(options.out) as (draft,), threadpool_limits(1):
        strip = read_strip(options)
        like, onset = (
            None if at is None else at - strip.start for at in (options.like, options.onset)
        )
        is_paced = options.paced == "yes" if options.paced else None
        strip, beat = agreed_beat(strip, Hints(like, onset, is_paced))
        notes = [] if options.electrodes_checked else check_electrodes(strip.names, beat)
        notes += ["a pacemaker's spikes were removed"] * beat.had_spikes
        if options.lead_in > len(beat.before):
            raise BadInputError(f"the lead-in can be at most {len(beat.before)} ms")
        values = np.vstack([beat.before[len(beat.before) - options.lead_in :], beat.values])
        header = ",".join(["time (ms)", *(f"{name} (mV)" for name in strip.names)])
        rows = np.column_stack([np.arange(len(values)), values])
        np.savetxt(
            draft, rows, ["%d", *["%.6f"] * len(strip.names)], ",", header=header, comments=""
        )

    def listed(times: np.typing.NDArray[np.float64]) -> str:
        shown = [f"{strip.start + time:.3f}" for time in times[:_MOST_TIMES_SHOWN]]
        return ", ".join(shown + ["..."] * (len(times) > len(shown))) + " s"

    seconds = len(strip.values) / strip.rate
    heading = f"{seconds:g} s at {strip.rate:g} Hz of {', '.join(strip.names)}"
    print(heading, *strip.notes, *notes, sep="\n")
    print(f"the median of {len(beat.onsets)} beats, which begin at {listed(beat.onsets)}")
    if len(beat.others):
        print(
            f"left out, as unlike them or not whole: {len(beat.others)}, at {listed(beat.others)}"
        )
    print(f"it lasts {len(values)} ms; a beat differs from it by {1000 * beat.scatter:.0f} uV")
    print("In a job with time.trace_interval = 1, give the beat:")
    print(f"  observed_signals = {json.dumps(str(options.out), ensure_ascii=False)}")
    if options.lead_in:
        print('  signal_offset = "fit"')
    print(end=_advice_on_filter(strip))


def _advice_on_filter(strip: Strip) -> str:
    stated = sorted({hz for name, hz in strip.low_passes.items() if name in strip.names})
    if len(stated) > 1:
        listed = " and ".join(f"{hz:g}" for hz in stated)
        return f"Its leads state low-passes of {listed} Hz, but a beat has one signal_filter.\n"
    if stated and stated[0] < strip.rate / 2:
        return f"  signal_filter = {{ low_pass = {stated[0]:g} }}\n"
    if strip.rate / 2 < _HIGHEST_HZ_OF_A_COMPLEX:
        return (
            f"It holds nothing above {strip.rate / 2:g} Hz, so add its recorder's signal_filter.\n"
        )
    return ""


def main(arguments: Sequence[str] | None = None) -> int:
    """Returns the exit code, as the `adhex` command has them."""
    return run(_parser(), arguments)


if __name__ == "__main__":
    sys.exit(main())
