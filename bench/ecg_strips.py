"""How often `adhex.ecg` writes a wrong beat without a word, and how often it refuses a sound one.

Each seed is a strip of 10 s with wander and noise, behind a random filter. Even seeds have the
fault. The beat is that of fronts in a random shell, or of one of the real `--records`.
A beat is wrong if its complex is over 10% off, or if its onset is early or late.
"""

import argparse
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from adhex._ecg_beats import Hints, median_beat
from adhex._ecg_files import read_strip
from adhex._errors import BadInputError
from adhex._heart_rules import _ELECTRODES_MM
from numpy.random import Generator
from numpy.typing import NDArray
from scipy import ndimage, signal

Array = NDArray[np.float64]
EIGHT = ["I", "II", "V1", "V2", "V3", "V4", "V5", "V6"]
FINE_HZ = 2000
MS = np.arange(-300, 600.0)  # From the onset of a complex.


@dataclass(frozen=True)
class Beat:
    values: Array
    """Eight leads at the times MS."""
    width: float
    """Of the complex, in ms."""

    @property
    def size(self) -> float:
        return float(np.linalg.norm(self.values[300 : 300 + int(self.width)], axis=1).max())


@dataclass(frozen=True)
class Trial:
    beat: Beat
    cycle: float
    spikes: tuple[tuple[float, float], ...] = ()
    """Each one's ms before the onset, and its height against the complex's."""
    leads: int = 8


def lead_fields(dice: Generator, points: Array) -> Array:
    """What a dipole at each point gives in the eight leads."""
    apart = dice.normal([*_ELECTRODES_MM.values()], 8)[:, None] - points
    at = apart / np.linalg.norm(apart, axis=2, keepdims=True) ** 3
    return np.concatenate([2.5 * (at[1:3] - at[0]), at[3:] - at[:3].mean(axis=0)])


def unit(vectors: Array) -> Array:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=-1, keepdims=True))


def wave(start: float, length: float) -> Array:
    return np.asarray(np.sin(np.pi * ((MS - start) / length).clip(0, 1)) ** 1.5)


def of_fronts(dice: Generator, is_wide: bool) -> Beat:
    """A wide complex spreads from one site. Some hearts have a raised ST segment."""
    points = unit(dice.normal(size=(6000, 3))) * dice.uniform(22, 36, (6000, 1))
    points = points[points @ unit(dice.normal([1, 1, -1], 0.4)) > -12]
    sites = 22 * unit(points[: 1 if is_wide else dice.integers(3, 7)])
    delays = np.linalg.norm(points[:, None] - sites, axis=2) + dice.uniform(0, 8, len(sites))
    width = dice.uniform(130, 200) if is_wide else dice.uniform(75, 115)
    times = (delays.min(axis=1) - delays.min()) * width / np.ptp(delays.min(axis=1))
    fields = lead_fields(dice, points)
    shares = np.einsum("lpx,px->pl", fields, unit(points - sites[delays.argmin(axis=1)]))
    steps = np.zeros((len(MS), 8))
    np.add.at(steps, np.searchsorted(MS, times + 4), shares)
    values = ndimage.gaussian_filter1d(steps, 4, axis=0)
    values /= np.linalg.norm(values, axis=1).max()
    p_wave, t_wave, injury = unit(dice.normal(size=(3, 3)) @ fields.mean(axis=1).T)
    t_wave = -unit(values.sum(axis=0)) if is_wide else t_wave
    values += np.outer(wave(width + dice.uniform(0, 70), 200), dice.uniform(0.1, 0.4) * t_wave)
    values += np.outer(wave(-dice.uniform(130, 190), 100), 0.06 * p_wave * (not is_wide))
    raised = np.interp(MS, np.array([-30, 0, 150, 240]) + width, [0, 1, 1, 0])
    values += np.outer(raised, dice.choice([0, 0, 0.05, 0.2]) * injury)
    return Beat(dice.uniform(1.5, 5) * values, width)


def of_record(file: Path) -> Beat | None:
    """Its median beat, if it has all leads, rests between beats, and is not paced."""
    strip = read_strip(argparse.Namespace(record=file, rate=0, unit=None, gain=0, window=None))
    try:
        found = median_beat(strip.values, strip.rate, Hints(is_paced=False))
    except BadInputError:
        return None
    if "pacing" in file.read_text() or not {*EIGHT} <= {*strip.names} or len(found.values) < 450:
        return None
    rows = np.vstack([found.before, found.values])[:, [strip.names.index(one) for one in EIGHT]]
    ms = np.arange(len(rows)) - len(found.before)
    ends = np.interp(MS, [-240, -200, ms[-1] - 60, ms[-1]], [0, 1, 1, 0])
    values = np.transpose([ends * np.interp(MS, ms, lead) for lead in rows.T])
    slopes = np.linalg.norm(signal.savgol_filter(values, 15, 2, deriv=1, axis=0), axis=1)
    return Beat(values, MS[(MS < 190) & (slopes > 0.2 * slopes.max())].max(initial=70) + 10)


def paced(dice: Generator, has_fault: bool, beat: Beat | None) -> Trial:
    """A quarter have an atrial spike too, and as many a second one in the ventricles."""
    beat = beat or of_fronts(dice, has_fault or dice.random() < 0.5)
    early = [dice.uniform(0, 45)]
    early += [dice.uniform(150, 220)] * (dice.random() < 0.25)
    early += [early[0] - dice.uniform(10, 50)] * (dice.random() < 0.25)
    spikes = tuple((ms, np.exp(dice.uniform(np.log(0.04), np.log(4)))) for ms in early)
    leads = dice.choice([8, 8, 8, 8, 3, 2])
    return Trial(beat, dice.uniform(650, 1100), spikes if has_fault else (), leads)


def fast(dice: Generator, has_fault: bool, beat: Beat | None) -> Trial:
    """The fault is a low, slow first wave with a level top, which lasts into the complex. Some
    sound beats have an atrial wave that does. A quarter of the rhythms may be slow."""
    beat = beat or of_fronts(dice, not has_fault and dice.random() < 0.5)
    cycle, values, width = dice.uniform(330, 520), beat.values, beat.width
    cycle += dice.uniform(0, 500) * (dice.random() < 0.25)
    way = unit(dice.normal(size=3) @ lead_fields(dice, np.zeros((1, 3)))[:, 0].T)
    if not has_fault and dice.random() < 0.15:
        values = values + np.outer(wave(-dice.uniform(60, 200), 100), 0.25 * way)
    if has_fault:
        early = int(dice.uniform(50, 130))
        rise = np.interp(MS, [0, dice.uniform(0.4, 1) * early, early, early + width], [0, 1, 1, 0])
        first = np.outer(np.sin(np.pi / 2 * rise) ** 2, dice.uniform(0.1, 0.35) * beat.size * way)
        values, width = first + np.roll(values * (MS >= 0)[:, None], early, axis=0), width + early
    # The T wave comes sooner in a fast rhythm.
    later = width + (MS - width) * max(np.sqrt(900 / cycle), 260 / (cycle - width), 1)
    warped = [np.interp(np.maximum(MS, later), MS, lead, 0, 0) for lead in values.T]
    return Trial(Beat(np.transpose(warped), width), cycle)


KINDS: dict[str, Callable[[Generator, bool, Beat | None], Trial]] = {
    one.__name__: one for one in (paced, fast)
}


def low_pass(dice: Generator) -> Callable[[Array], Array]:
    hz, order = dice.choice([35, 40, 40, 100, 150, 150, 250]), int(dice.integers(1, 5))
    butterworth = signal.butter(order, hz, fs=FINE_HZ, output="sos")
    bessel = signal.bessel(order, hz, fs=FINE_HZ, output="sos", norm="mag")
    taps = signal.firwin(2 * (FINE_HZ // hz) + 1, hz, fs=FINE_HZ)
    forms: list[Callable[[Array], Array]] = [
        lambda rows: signal.sosfilt(butterworth, rows, axis=0),
        lambda rows: signal.sosfilt(bessel, rows, axis=0),
        lambda rows: signal.sosfiltfilt(butterworth, rows, axis=0),
        lambda rows: ndimage.convolve1d(rows, taps, axis=0),
    ]
    return forms[dice.integers(len(forms))]


def spike(dice: Generator, filtered: Callable[[Array], Array], height: float) -> Array:
    """Before the filter. Two in five have a tail, which gives back up to all of the charge."""
    course = signal.unit_impulse(FINE_HZ // 2)
    height /= filtered(np.roll(course, len(course) // 2)).max()
    tail = np.exp(-np.arange(len(course) - 1) * 1000 / FINE_HZ / np.exp(dice.uniform(1.5, 4)))
    course[1:] = -dice.uniform(0.2, 1) * (dice.random() < 0.4) * tail / tail.sum()
    way = unit(dice.normal(size=3) @ lead_fields(dice, dice.normal(0, 12, (1, 3)))[:, 0].T)
    return np.outer(height * course, way)


@dataclass(frozen=True)
class Strip:
    recorded: Array
    rate: int
    onsets: Array
    """In ms."""
    clean: Array
    """The heart's part, behind the filter, with a row for each ms."""


def strip_of(dice: Generator, trial: Trial) -> Strip:
    ms, filtered = np.arange(11 * FINE_HZ) * 1000 / FINE_HZ, low_pass(dice)
    onsets = np.arange(400, 10_300, trial.cycle)
    onsets = np.round(2 * dice.normal(onsets, 3)) / 2
    heart, others = np.zeros((2, len(ms), 8))
    for onset in onsets:
        near = abs(ms - onset) < 600
        heart[near] += np.transpose(
            [np.interp(ms[near] - onset, MS, lead, 0, 0) for lead in trial.beat.values.T]
        )
    for early, height in trial.spikes:
        one = spike(dice, filtered, height * trial.beat.size)
        for first in np.searchsorted(ms, onsets - early):
            others[first : first + len(one)] += dice.uniform(0.9, 1.1) * one
    others += dice.normal(0, dice.uniform(0.01, 0.04), others.shape)
    others += 0.2 * np.sin(2e-3 * np.pi * 0.15 * ms[:, None] + dice.uniform(0, 7, 8))
    rate, kept = dice.choice([500, 500, 1000]), np.sort(dice.permutation(8)[: trial.leads])
    recorded = filtered(heart + others)[: 10 * FINE_HZ : FINE_HZ // rate, kept]
    return Strip(recorded, rate, onsets, filtered(heart)[:: FINE_HZ // 1000, kept])


def outcome(trial: Trial, strip: Strip, hints: Hints = Hints()) -> str:  # noqa: B008
    try:
        found = median_beat(strip.recorded, strip.rate, hints)
    except BadInputError as error:
        if "--paced yes" in str(error):
            answer = replace(hints, is_paced=bool(trial.spikes))
            return f"asked for --paced, then {outcome(trial, strip, answer)}"
        return "asked for --onset" if "--onset" in str(error) else "refused"
    starts = np.round(1000 * found.onsets).astype(int)
    own = strip.onsets[abs(starts[:, None] - strip.onsets).argmin(axis=1)]
    late, onset = int(np.median(starts - own)), round(own[len(own) // 2])
    # In a fast rhythm, the last beat's T wave may still be ending.
    true = strip.clean[onset - 200 : onset + 400] - strip.clean[onset - 24 : onset - 4].mean(axis=0)
    heights = np.linalg.norm(true[200 : 200 + int(trial.beat.width) + 10], axis=1)
    if late < -10 - max([ms for ms, _ in trial.spikes if ms < 100], default=10):
        return "WRONG: an early onset"
    if late > 15 and heights[: late - 15].max() > 0.1 * heights.max():
        return "WRONG: a late onset"
    rows = min(len(heights) - late, len(found.values))
    parts = [true[200 + late + shift :][:rows] for shift in (-1, 0, 1)]
    parts += [(parts[0] + parts[1]) / 2, (parts[1] + parts[2]) / 2]
    misfit = min(np.linalg.norm(found.values[:rows] - one) / np.linalg.norm(one) for one in parts)
    return "right" if misfit < 0.1 else f"WRONG: {'10 to 20' if misfit < 0.2 else 'over 20'}% off"


def made(kind: str, seed: int, beats: list[Beat]) -> tuple[Trial, Strip]:
    dice = np.random.default_rng(seed)
    trial = KINDS[kind](dice, seed % 2 == 0, beats[dice.integers(len(beats))] if beats else None)
    return trial, strip_of(dice, trial)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 399], metavar=("FIRST", "LAST"))
    parser.add_argument("--records", type=Path, nargs="+", default=[], metavar="HEA")
    options = parser.parse_args()
    beats = [beat for file in options.records if (beat := of_record(file))]
    seeds = range(options.seeds[0], options.seeds[1] + 1)
    counts = Counter((outcome(*made(options.kind, seed, beats)), seed % 2) for seed in seeds)
    print(f"{'strips':52}{'faulty':>8}{'sound':>8}")
    for name in sorted({name for name, _ in counts}):
        print(f"{name:52}{counts[name, 0]:8}{counts[name, 1]:8}")


if __name__ == "__main__":
    main()
