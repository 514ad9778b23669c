"""How well a fit finds a uniform sheet and its onset from an ECG as it is exported.

Each seed makes a strip of 10 s at 500 Hz with eight leads, a gain for each group of them, wander,
noise and a low-pass of 40 Hz. `adhex.ecg` makes the beat of it, and a fit starts up to 25% off.
"""

import argparse
import contextlib
import io
import logging
import re
import tempfile
from pathlib import Path
from typing import Any

import adhex
import adhex.ecg
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import interpolate, signal

Array = NDArray[np.float64]
NAMES = ["RA", "LA", "LL", "V1", "V2", "V3", "V4", "V5", "V6"]
BODY = [[-60, 90, 10], [90, 90, 10], [30, -130, 0], [-10, 35, 35], [12, 35, 38], [28, 28, 36]]
BODY += [[45, 15, 32], [62, 12, 20], [72, 12, 0]]
EIGHT = [0, 1, 6, 7, 8, 9, 10, 11]
SIGMA = {"sigma_l": 0.8, "sigma_t": 0.4}
STATED = {"cutoff": {"signal_filter": {"low_pass": 40}}, "nothing": {}}


def sheet(dice: Generator) -> adhex.Job:
    cells, angle = int(dice.integers(36, 46)), dice.uniform(0, np.pi)
    site = {"center": [*dice.uniform(3, 12, 2), 0], "radius": 2.5, "duration": 2, "amplitude": 0.8}
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [cells, cells, 1], "spacing": 0.8},
            "time": {"duration": 500, "trace_interval": 1},
            "tissue": SIGMA | {"fibres": [np.cos(angle), np.sin(angle), 0]},
            "signals": {"positions": BODY, "names": NAMES, "leads": "12-lead"},
            "beat": [{"stimulus": [site]}],
        }
    )


def strip_of(dice: Generator, beat: Array, is_causal: bool) -> tuple[Array, Array]:
    """Its samples in mV, and its beats' onsets in ms."""
    onsets = dice.uniform(300, 700) + np.cumsum([0, *dice.uniform(780, 860, 10)])
    times = np.arange(10_000)
    beat = beat * np.where(np.arange(8) < 2, dice.uniform(1, 3), 1)[:, None]
    course = interpolate.CubicSpline(np.arange(500), beat / abs(beat).max(), 1, extrapolate=False)
    rows = sum(np.nan_to_num(course(times - onset)) for onset in onsets)
    for hertz in (0.15, 0.3):
        rows += 0.15 * np.sin(2e-3 * np.pi * hertz * times + dice.uniform(0, 7, (8, 1)))
    apply = signal.lfilter if is_causal else signal.filtfilt
    rows = apply(*signal.butter(2, 40, fs=1000), dice.normal(rows, 0.02))
    return dice.normal(rows[:, ::2], 0.005), onsets


def median_beat(strip: Array, onsets: Array, folder: Path) -> float:
    """Writes beat.csv, and returns the onset on its clock."""
    heading = ",".join(["I", "II", *NAMES[3:]])
    np.savetxt(folder / "strip.csv", strip.T, "%.4f", ",", header=heading, comments="")
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        options = ["--rate", "500", "--electrodes-checked", "--out", str(folder / "beat.csv")]
        adhex.ecg.main([str(folder / "strip.csv"), *options])
    listed = printed.getvalue().split("begin at")[1].splitlines()[0]
    begins = 1000 * np.array(re.findall(r"\d+\.\d+", listed), float)
    return float(np.mean(onsets[abs(onsets[:, None] - begins).argmin(axis=0)] - begins))


def trial(seed: int, stated: dict[str, Any], cluster: adhex.Cluster) -> tuple[float, float]:
    """The onset's error in ms, and the share of the cells that are within 10%."""
    dice = np.random.default_rng(seed)
    job = sheet(dice)
    truth = cluster.run(job)
    guess = dice.uniform(0.8, 1.25)
    with tempfile.TemporaryDirectory() as name:
        onset = median_beat(*strip_of(dice, truth.signals()[EIGHT], seed % 2 == 0), Path(name))
        recording = {"observed_signals": f"{name}/beat.csv", "signal_gain": "groups"} | stated
        job = job.replace(
            kind="fit",
            time={"duration": round(1.2 * truth.activation().max() + 20)},
            tissue={key: guess * value for key, value in SIGMA.items()},
            beat=[job.keys["beat"][0] | recording],
            fit={"parameters": ["scale"], "bounds": {"scale": [0.3, 2]}},
        )
        fit = cluster.run(job)
    found = fit.info["beats"][0]
    error = found["signal_offset"] + found["sources"][0]["start"] - onset
    return error, float(np.mean(abs(fit["sigma_l"] / SIGMA["sigma_l"] - 1) < 0.1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stated", choices=STATED, help="what the job says of the filter")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 9], metavar=("FIRST", "LAST"))
    options = parser.parse_args()
    logging.getLogger("adhex").setLevel(logging.ERROR)
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        for seed in range(options.seeds[0], options.seeds[1] + 1):
            error, share = trial(seed, STATED[options.stated], cluster)
            print(f"{seed}: onset {error:+.1f} ms, {share:.0%} of the cells within 10%", flush=True)


if __name__ == "__main__":
    main()
