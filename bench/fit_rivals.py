"""How often fits miss a filter, a wrong anisotropy or a window, and how often they see one.

Each seed is a random sheet: flat, smooth, scarred, graded or half slow. Even seeds have the fault.
A cell is false if it is over 20% off, and trusted above 0.5, or above 0.25 from an ECG.
"""

import argparse
import logging
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import adhex
import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import ndimage, signal

Array = NDArray[np.float64]
Keys = dict[str, Any]
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}}
FINDINGS = {
    "a filter was found": "seem to have passed a low-pass",
    "a filter was named": "seem to be filtered",
    "anisotropy was named": "another anisotropy explains",
    "half the trust for anisotropy": "speed has half the trust",
    "says what it rests on": "rests on the given fibres",
    "a rim was named": "rim has no trust",
    "a rim is in doubt": "Too few points lie",
}


@dataclass
class Trial:
    result: adhex.Result
    truth: Array
    least_trust: float = 0.5


def tissue(dice: Generator, cells: int, spacing: float, kinds: list[str]) -> Array:
    x, y = spacing * np.indices((cells, cells))
    side, angle = spacing * (cells - 1), dice.uniform(0, 2 * np.pi)
    along = (x / side - 0.5) * np.cos(angle) + (y / side - 0.5) * np.sin(angle)
    hills = ndimage.gaussian_filter(dice.normal(size=x.shape), dice.uniform(1.5, 4) / spacing)
    scar = np.ones(x.shape)
    for centre in dice.uniform(0.15, 0.85, (dice.integers(1, 3), 2)) * side:
        inside = np.hypot(x - centre[0], y - centre[1]) < dice.uniform(0.12, 0.22) * side
        scar[inside] = dice.uniform(0.25, 0.5)
    fields = {
        "flat": np.ones(x.shape),
        "smooth": np.exp(dice.uniform(0.1, 0.4) * (hills - hills.mean()) / hills.std()),
        "scar": scar,
        "graded": np.exp(along * dice.uniform(0.4, 1.2)),
        "half": np.where(along > dice.uniform(-0.15, 0.2), dice.uniform(0.35, 0.6), 1.0),
    }
    return np.asarray(fields[dice.choice(kinds)].clip(0.25, 2.2))


def sheet(cells: int, spacing: float, sites: list[Array], **keys: Any) -> adhex.Job:
    pulse = {"radius": 2, "amplitude": 0.9, "duration": 2}
    beats = [{"stimulus": [{"center": [*site, 0], **pulse}]} for site in sites]
    grid = {"shape": [cells, cells, 1], "spacing": spacing}
    job = {"kind": "forward", "accept": ["all"], "grid": grid, "time": {"duration": 100}}
    return adhex.Job(job | {"beat": beats} | keys)


def recorded(dice: Generator, times: Array, spacing: float, count: int, noise: float) -> Array:
    """A map, if the count is 0."""
    if count == 0:
        return dice.normal(times, noise)
    places = np.column_stack([dice.random((count, 2)) * (len(times) - 1), np.zeros(count)])
    read = dice.normal(ndimage.map_coordinates(times, places.T, order=1), noise)
    return np.asarray(np.column_stack([spacing * places, read])[np.isfinite(read)])


def fitted(job: adhex.Job, times: Array, guess: Keys, recordings: list[Keys]) -> adhex.Job:
    beats = [beat | more for beat, more in zip(job.keys["beat"], recordings, strict=True)]
    time = {"duration": round(1.3 * np.nanmax(times) + 10)}
    return job.replace(kind="fit", time=time, tissue=guess, beat=beats, fit=FIT)


def anisotropy(dice: Generator, has_fault: bool, cluster: adhex.Cluster, beats: int = 1) -> Trial:
    """The truth of a fit with the wrong one is the geometric mean of the two conductivities."""
    cells = int(dice.integers(32, 45))
    side = (cells - 1) / 2
    scale = tissue(dice, cells, 0.5, ["flat", "smooth", "smooth", "scar", "graded", "half"])
    angle, ratio = dice.uniform(0, np.pi), dice.uniform(1.5, 3)
    root = np.sqrt(ratio) if has_fault or dice.random() < 0.4 else 1
    sites = [
        dice.uniform(1.5, side - 1.5, 2)
        if dice.random() < 0.6
        else dice.choice([1.5, side - 1.5], 2)
        for _ in range(beats)
    ]
    true = {"sigma_l": 0.45 * root * scale, "sigma_t": 0.45 / root * scale}
    job = sheet(cells, 0.5, sites, tissue=true | {"fibres": [np.cos(angle), np.sin(angle), 0]})
    truth = cluster.run(job)
    times = np.array([truth.activation(beat) for beat in range(beats)])
    count, noise = dice.choice([0, 30, 50, 100, 300]), dice.choice([0.2, 0.5, 1])
    seen = [{"observed": recorded(dice, one, 0.5, count, noise)} for one in times]
    root = 1 if has_fault else root
    guess = {"sigma_l": 0.45 * root, "sigma_t": 0.45 / root}
    return Trial(cluster.run(fitted(job, times, guess, seen)), 0.45 * root * scale)


def crossing(dice: Generator, has_fault: bool, cluster: adhex.Cluster) -> Trial:
    return anisotropy(dice, has_fault, cluster, int(dice.integers(2, 4)))


def window(
    dice: Generator, has_fault: bool, cluster: adhex.Cluster, opens: NDArray[np.bool_] | bool = True
) -> Trial:
    """`opens` says beyond which of each axis's two edges the tissue goes on."""
    cells, margins = int(dice.integers(48, 66)), np.full((2, 2), 20) * opens * has_fault
    sigma = 0.3 * tissue(dice, cells, 0.25, ["flat", "smooth", "scar", "scar", "scar"])
    job = sheet(cells, 0.25, [dice.uniform(2.5, cells / 4 - 2.75, 2)])
    wider = np.pad(sigma, margins, "edge")
    grid = {"shape": [*wider.shape, 1], "origin": [*(-margins[:, 0] / 4), 0]}
    times = cluster.run(job.replace(grid=grid, tissue={"sigma_l": wider, "sigma_t": wider}))
    seen = times.activation()[margins[0, 0] :, margins[1, 0] :][:cells, :cells]
    points = recorded(dice, seen, 0.25, dice.choice([25, 30, 40, 64]), dice.uniform(0.15, 0.5))
    guess = {"sigma_l": 0.25, "sigma_t": 0.25}
    return Trial(cluster.run(fitted(job, seen, guess, [{"observed": points}])), sigma)


def half_window(dice: Generator, has_fault: bool, cluster: adhex.Cluster) -> Trial:
    """One or two of its edges are open."""
    opens = dice.permutation(4) < dice.integers(1, 3)
    return window(dice, has_fault, cluster, opens.reshape(2, 2))


def low_passed(dice: Generator, rows: Array) -> Array:
    cutoff, order = dice.choice([25, 40, 40, 40, 60, 100]), int(dice.integers(1, 5))
    butterworth = signal.butter(order, cutoff, fs=1000)
    width = 2 * (220 // cutoff) + 1
    forms = [
        signal.lfilter(*butterworth, rows),
        signal.filtfilt(*butterworth, rows),
        signal.lfilter(*signal.bessel(order, cutoff, fs=1000, norm="mag"), rows),
        ndimage.convolve1d(rows, signal.firwin(2 * (1000 // cutoff) + 1, cutoff, fs=1000)),
        ndimage.uniform_filter1d(rows, width),
    ]
    return np.asarray(forms[dice.integers(len(forms))])


def steeply_low_passed(dice: Generator, rows: Array) -> Array:
    """By forms that a fit lacks. The strip began long before the beat, so a filter may ring."""
    cutoff, order = int(dice.choice([20, 25, 30, 35, 40, 45])), int(dice.integers(3, 9))
    strip = np.pad(rows, [(0, 0), (200, 200)], "edge")
    sections = [
        signal.butter(order, cutoff, fs=1000, output="sos"),
        signal.cheby1(order, 0.5, cutoff, fs=1000, output="sos"),
        signal.ellip(order, 0.2, 50, cutoff, fs=1000, output="sos"),
    ][dice.integers(3)]
    forms = [
        signal.sosfilt(sections, strip),
        signal.sosfiltfilt(sections, strip),
        signal.sosfiltfilt(sections, strip),
        ndimage.convolve1d(strip, signal.firwin(2 * (order * 500 // cutoff) + 1, cutoff, fs=1000)),
        signal.savgol_filter(strip, 2 * (500 // cutoff) + 1, 2),
    ]
    return np.asarray(forms[dice.integers(len(forms))][:, 200:-200])


def ecg(
    dice: Generator,
    has_fault: bool,
    cluster: adhex.Cluster,
    filtered: Callable[[Generator, Array], Array] = low_passed,
) -> Trial:
    cells, angle = int(dice.integers(26, 36)), dice.uniform(0, np.pi)
    scale = tissue(dice, cells, 0.6, ["flat", "flat", "flat", "scar"])
    true = {"sigma_l": 0.6 * scale, "sigma_t": 0.3 * scale}
    job = sheet(
        cells,
        0.6,
        [dice.uniform(2, 0.6 * cells - 2.6, 2)],
        tissue=true | {"fibres": [np.cos(angle), np.sin(angle), 0]},
        signals={
            "positions": dice.uniform([-30, -30, 15], [50, 50, 40], (dice.integers(6, 13), 3))
        },
    ).replace(time={"duration": 120, "trace_interval": 1})
    stimulus = job.keys["beat"][0]["stimulus"][0]
    site = stimulus | {"start": dice.choice([0, 5]), "pinned": bool(dice.random() < 0.3)}
    job = job.replace(beat=[{"stimulus": [site]}])
    truth = cluster.run(job)
    rows = truth.signals()
    noise = dice.choice([0.005, 0.015, 0.03, 0.03]) * abs(rows).max()
    rows = dice.normal(filtered(dice, rows) if has_fault else rows, noise)
    guess = dice.uniform(0.75, 1.3)
    keys = {"observed_signals": rows} | ({"signal_offset": 0} if dice.random() < 0.3 else {})
    job = fitted(job, truth.activation(), {"sigma_l": 0.6 * guess, "sigma_t": 0.3 * guess}, [keys])
    return Trial(cluster.run(job), 0.6 * scale, 0.25)


def steep(dice: Generator, has_fault: bool, cluster: adhex.Cluster) -> Trial:
    return ecg(dice, has_fault, cluster, steeply_low_passed)


KINDS: dict[str, Callable[[Generator, bool, adhex.Cluster], Trial]] = {
    one.__name__: one for one in (anisotropy, crossing, window, half_window, ecg, steep)
}


def scores(trial: Trial) -> dict[str, float]:
    info = trial.result.info
    false = abs(trial.result["sigma_l"][..., 0] / trial.truth - 1) > 0.2
    trusted = trial.result["trust"][..., 0] > trial.least_trust
    return {
        "converged": info["verdict"].startswith("Converged"),
        **{name: words in info["verdict"] for name, words in FINDINGS.items()},
        "cells false": false.mean(),
        "cells false and trusted": (false & trusted).mean(),
        "cells true and trusted": (~false & trusted).mean(),
        "million cell-steps": info["effort"]["cell_steps"] / 1e6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 39], metavar=("FIRST", "LAST"))
    options = parser.parse_args()
    logging.getLogger("adhex").setLevel(logging.ERROR)
    found: dict[str, dict[bool, list[float]]] = defaultdict(lambda: defaultdict(list))
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        for seed in range(options.seeds[0], options.seeds[1] + 1):
            has_fault = seed % 2 == 0
            trial = KINDS[options.kind](np.random.default_rng(seed), has_fault, cluster)
            for name, score in scores(trial).items():
                found[name][has_fault].append(score)
    print(f"{'mean':32}{'faulty':>10}{'sound':>10}")
    for name, of in found.items():
        print(f"{name:32}{np.mean(of[True]):10.3f}{np.mean(of[False]):10.3f}")


if __name__ == "__main__":
    main()
