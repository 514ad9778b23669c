"""The median of a strip's beats of one shape. Here a sample is a millisecond.

Filters only find and align the beats. The median is of the samples as they were recorded, less a
baseline, hum and spikes, so it has no distortion that a fit would have to imitate.
"""

import math
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import interpolate, ndimage, signal

from ._ecg_onset import LEVEL_MS, onset_in, paced_onset
from ._ecg_spikes import Spike, heart_in
from ._errors import BadInputError
from ._result import Array

RATE_HZ = 1000
_Times = NDArray[np.int64]

_SPIKE_MS = 4
_STEEPEST_MV_PER_MS = 0.5
_MOST_SPIKES = 0.15  # Of the samples.
_MAINS_HZ = sorted({base * multiple for base in (50, 60) for multiple in range(1, 6)})
_LEAST_MAINS = 30  # Times the power beside that line.
_REFRACTORY_MS = 250
_LATEST_T_MS = 400
_ACTIVITY_MS = 25
_BLUNTEST_COMPLEX_MS = 18  # Real ones mostly have 9, and T waves 26.
_SLOWEST_BEAT_MS = 2000
_BLUNTER = 1.25  # A T wave, than its complex.
_HUMP_MS, _LATEST_TALL_T_MS = 130, 550
_OWN_T_MS, _LEAST_OWN_T = (170, 450), 0.12  # After an ectopic complex, and against its size.
_LEAST_HEIGHT = 0.3  # Of a typical complex's.
_LEAST_CONTRAST = 2.5  # Of a complex's slope against the quietest tenth of the strip.
_COMPARED_MS = np.arange(-70, 90)
_MOST_SHIFT_MS = 30
_MOST_DIFFERENCE = 0.35  # Between complexes of one shape, against their size.
_MOST_TEMPLATES = 40
_BEFORE_MS, _AFTER_MS = 200, 600  # Of a beat, from the middle of its complex.
_EARLIEST_MS = 300  # Before that middle, since a wide complex may be steepest at its end.
_SIZES_MV = (0.03, 20)  # Of a complex, in its largest lead.
_MOST_PASSES = 4
_STIMULUS_MS = (-100, 35)  # From an onset, which may have been put at the foot of its spike.
_USUAL_MIDDLE_MS = 80  # After the onset.


@dataclass(frozen=True)
class MedianBeat:
    values: Array
    """From the onset of the QRS complex, with a row for each ms."""
    before: Array
    """The rows that lead up to that onset."""
    onsets: Array
    """Of the beats that it is made of, in seconds."""
    others: Array
    """The times of the remaining complexes."""
    scatter: float
    """In mV: the root mean square of a typical complex's difference from it."""
    had_spikes: bool
    """Whether large ones were removed."""


@dataclass(frozen=True)
class Hints:
    """What the user says of the beats. Times are in seconds of the strip."""

    like: float | None = None
    onset: float | None = None
    is_paced: bool | None = None


@dataclass(frozen=True)
class _Complexes:
    found: _Times
    beats: _Times
    """The middles of those that have the chosen shape."""
    is_gap: NDArray[np.bool_]

    @classmethod
    def of(cls, leads: Array, is_gap: NDArray[np.bool_], hints: Hints) -> "_Complexes":
        found = _find_complexes(leads)
        whole = found[(found >= _BEFORE_MS) & (found < len(leads) - _REFRACTORY_MS)]
        is_near_gap = ndimage.maximum_filter1d(is_gap, 2 * _BEFORE_MS)
        if not len(whole := whole[~is_near_gap[whole]]):
            raise BadInputError("no whole beat was found in it, with all leads recorded")
        like = hints.like if hints.onset is None else hints.onset + _USUAL_MIDDLE_MS / RATE_HZ
        sharp = _filtered(leads, [3, 40], "bandpass")
        return cls(found, _of_one_shape(sharp, whole, found, like), is_gap)

    def cycle(self) -> int:
        """The usual ms from the complex before one of the beats."""
        earlier = np.searchsorted(self.found, self.beats - 100) - 1
        pauses = (self.beats - self.found[earlier])[earlier >= 0]
        return int(np.median(pauses)) if len(pauses) else _SLOWEST_BEAT_MS

    def median(self, leads: Array) -> Array:
        """The next complex, and all that follows it, is no part of a beat."""
        found, beats = self.found, self.beats
        following = np.append(found, len(leads) + _BEFORE_MS)[np.searchsorted(found, beats + 100)]
        ends = np.minimum(np.maximum(following - _BEFORE_MS, beats + 150), len(leads))
        at = beats[:, None] + np.arange(-_EARLIEST_MS, min(_AFTER_MS, int(np.median(ends - beats))))
        is_own = (at < ends[:, None]) & ~self.is_gap.take(at, mode="clip")
        is_own[:, :_EARLIEST_MS] = True
        at = at[:, : np.append(is_own.any(axis=0), False).argmin()]
        samples = leads.take(at, axis=0, mode="clip")
        return np.asarray(
            np.nanmedian(np.where(is_own[:, : at.shape[1], None], samples, np.nan), 0)
        )

    def cleaned(
        self, leads: Array, sharp: Array, whole: Array, heart: Array, spikes: list[Spike]
    ) -> tuple[Array, Array]:
        """The leads and their sharp spikes, once the beats' median is `heart` and not `whole`."""
        leads, sharp = leads.copy(), sharp.copy()
        for start in self.beats - _EARLIEST_MS:
            own = slice(max(start, 0), min(start + len(heart), len(leads)))
            rows = np.arange(own.start, own.stop) - start
            # A spike differs from beat to beat, so a beat's difference from the median is bridged.
            is_sound = ~np.isin(rows, np.concatenate([spike.times for spike in spikes]))
            difference = leads[own] + sharp[own] - whole[rows]
            leads[own], sharp[own] = heart[rows] + _bridged(rows, difference, is_sound[:, None]), 0
        return leads, sharp


def median_beat(values: Array, rate: float, hints: Hints) -> MedianBeat:
    """Of the beats that the hints name, or else of the commonest shape."""
    if len(values) / rate < (_BEFORE_MS + _REFRACTORY_MS) / RATE_HZ:
        raise BadInputError("it is too short to hold a beat with its baseline")
    leads, sharp, is_gap = _by_milliseconds(values, rate)
    leads, removed, stimuli = _without_mains(leads), list[Spike](), list[int]()
    # A large spike may pass for a complex, or part alike ones. So they are found anew without it.
    for passes_left in reversed(range(_MOST_PASSES)):
        chosen = _Complexes.of(leads, is_gap, hints)
        rough = chosen.median(_filtered(leads, 0.5, "highpass"))
        if not passes_left or hints.is_paced is False:
            break
        whole = chosen.median(_filtered(leads + sharp, 0.5, "highpass"))
        heart, spikes = heart_in(whole, _EARLIEST_MS, removed, bool(hints.is_paced))
        if not spikes:
            break
        removed += spikes
        leads, sharp = chosen.cleaned(leads, sharp, whole, heart, spikes)
        tops = [spike.top for spike in spikes if spike.is_clear]
        stimuli = stimuli or np.add.outer(chosen.beats - _EARLIEST_MS, tops).ravel().tolist()
    found, beats, median = chosen.found, chosen.beats, chosen.median
    onset = _onset_of(rough, chosen, hints, stimuli)
    if hints.like is not None or hints.onset is not None:
        leads = leads - _wander(leads, is_gap, len(beats))
    leads = leads - _baseline(leads, beats + onset)
    typical = median(leads)
    complexes = leads[beats[:, None] + _COMPARED_MS] - typical[_EARLIEST_MS + _COMPARED_MS]
    size = np.ptp(typical[_EARLIEST_MS + _COMPARED_MS], axis=0).max()
    if not _SIZES_MV[0] < size < _SIZES_MV[1]:
        raise BadInputError(f"its complexes would be {size:.2g} mV; check their unit and gain")
    others = found[abs(found[:, None] - beats).min(axis=1) > 2 * _MOST_SHIFT_MS]
    return MedianBeat(
        typical[_EARLIEST_MS + onset :],
        typical[: _EARLIEST_MS + onset],
        (beats + onset) / RATE_HZ,
        others / RATE_HZ,
        float(np.median(np.sqrt((complexes**2).mean(axis=(1, 2))))),
        any(spike.is_large for spike in removed),
    )


def _filtered(
    leads: Array, cutoffs: float | list[float], kind: str, rate: float = RATE_HZ
) -> Array:
    sections = signal.butter(2, cutoffs, kind, fs=rate, output="sos")
    return np.asarray(signal.sosfiltfilt(sections, leads, axis=0, padlen=min(len(leads) - 1, 1000)))


def _bridged(times: Array | _Times, values: Array, is_sound: NDArray[np.bool_]) -> Array:
    pairs = zip(values.T, np.broadcast_to(is_sound, values.shape).T, strict=True)
    return np.transpose([np.interp(times, times[known], lead[known]) for lead, known in pairs])


def _by_milliseconds(values: Array, rate: float) -> tuple[Array, Array, NDArray[np.bool_]]:
    """The leads with gaps and sharp spikes bridged, those spikes, and where the gaps are."""
    times, is_known = np.arange(len(values)) * RATE_HZ / rate, np.isfinite(values)
    is_sound = is_known & ~_sharp_spikes_in(values, rate)[:, None]
    bridged = _bridged(times, values, is_sound)
    wanted = np.arange(int(times[-1] + 1e-6) + 1)

    def resampled(rows: Array, degree: int) -> Array:
        if rate > 1.01 * RATE_HZ:
            rows = _filtered(rows, 0.4 * RATE_HZ, "lowpass", rate)
        return np.asarray(interpolate.make_interp_spline(times, rows, degree)(wanted))

    is_gap = np.interp(wanted, times, ~is_known.all(axis=1)) > 0
    return resampled(bridged, 3), resampled(np.where(is_known, values - bridged, 0), 1), is_gap


def _sharp_spikes_in(values: Array, rate: float) -> NDArray[np.bool_]:
    """Where a lead goes both up and down, each more steeply than any heart's signal does."""
    width = 2 * math.ceil(_SPIKE_MS * rate / RATE_HZ / 2) + 1
    slopes = np.nan_to_num(np.diff(values, axis=0, append=np.nan)) * rate / RATE_HZ
    # The top of a large, blunt spike turns as quickly, but its flanks are steeper still.
    least = np.maximum(
        _STEEPEST_MV_PER_MS, 0.7 * ndimage.maximum_filter1d(abs(slopes), 3 * width, 0)
    )
    rises, falls = (ndimage.maximum_filter1d(sign * slopes > least, width, 0) for sign in (1, -1))
    spikes = np.asarray(ndimage.maximum_filter1d((rises & falls).any(axis=1), width))
    if spikes.mean() > _MOST_SPIKES:
        raise BadInputError("its values jump as no ECG in mV does; check their unit and gain")
    return spikes


def _without_mains(leads: Array) -> Array:
    """A narrow notch, and only where the spectrum has such a line."""
    hz, power = signal.welch(leads, RATE_HZ, nperseg=min(len(leads), 2 * RATE_HZ), axis=0)
    power = power.sum(axis=1)
    for mains in _MAINS_HZ:
        line, around = (power[abs(hz - mains) <= reach] for reach in (1, 6))
        if len(line) and line.max() > _LEAST_MAINS * np.median(around):
            leads = signal.filtfilt(
                *signal.iirnotch(mains, mains, RATE_HZ), leads, 0, method="gust"
            )
    return leads


def _slopes(leads: Array) -> Array:
    """Within the band of a QRS complex."""
    return np.asarray(np.gradient(_filtered(leads, [5, 25], "bandpass"), axis=0))


def _typical_peak(activity: Array) -> Array:
    parts = np.array_split(activity, max(len(activity) // _SLOWEST_BEAT_MS, 1))
    return np.asarray(np.median([part.max(axis=0) for part in parts], axis=0))


def activities(values: Array, rate: float) -> Array:
    """How quickly each lead changes in each ms, up to 1 in a typical complex of its own."""
    leads = _without_mains(_by_milliseconds(values, rate)[0])
    activity = ndimage.gaussian_filter1d(abs(_slopes(leads)), _ACTIVITY_MS, axis=0)
    return np.asarray(np.minimum(activity / (_typical_peak(activity) + 1e-12), 1))


def _bluntness(leads: Array) -> Array:
    """The ms in which the slopes about each time change by their own size, whatever that is."""
    slopes = np.gradient(_filtered(leads, 30, "lowpass"), axis=0)
    steep, bent = (
        ndimage.gaussian_filter1d((rows**2).sum(axis=1), 30)
        for rows in (slopes, np.gradient(slopes, axis=0))
    )
    return np.asarray(np.sqrt(steep / (bent + 1e-30)))


def _peaks_of(activity: Array, counts: NDArray[np.bool_] | bool, distance: int) -> _Times:
    least = _LEAST_CONTRAST * float(np.quantile(activity, 0.1))
    least = max(_LEAST_HEIGHT * float(_typical_peak(activity * counts)), least)
    tops = np.zeros_like(activity)
    at = signal.find_peaks(activity)[0]
    tops[at] = (activity * counts)[at]
    return np.asarray(signal.find_peaks(tops, height=least, distance=distance)[0])


def _is_in_t_wave(leads: Array, activity: Array) -> NDArray[np.bool_]:
    """A T wave may be higher than its complex, and as steep. But it is blunter, and follows that
    complex. So does a broad ectopic complex, but that has a T wave of its own."""
    peaks = _peaks_of(activity, True, _HUMP_MS)
    bluntness, smooth = _bluntness(leads), ndimage.gaussian_filter1d(leads, 10, axis=0)

    def swing(start: int, end: int) -> float:
        if len(rows := smooth[max(start, 0) : end]) < 2:
            return 0
        return float(np.linalg.norm(rows - np.linspace(rows[0], rows[-1], len(rows)), axis=1).max())

    is_inside, last = np.zeros(len(leads), bool), None
    sharp = np.append(peaks[bluntness[peaks] <= _BLUNTEST_COMPLEX_MS], len(leads) + _BEFORE_MS)
    for peak in peaks:
        if last is not None and peak - last < _LATEST_TALL_T_MS:
            is_blunt = bluntness[peak] > max(_BLUNTEST_COMPLEX_MS, _BLUNTER * bluntness[last])
            end = min(peak + _OWN_T_MS[1], sharp[sharp > peak][0] - _REFRACTORY_MS)
            own = swing(peak - _HUMP_MS, peak + _HUMP_MS)
            if is_blunt and swing(peak + _OWN_T_MS[0], end) < _LEAST_OWN_T * own:
                is_inside[max(peak - _HUMP_MS, last + _HUMP_MS // 2) : peak + _HUMP_MS] = True
                continue
        last = peak
    return is_inside


def _find_complexes(leads: Array) -> _Times:
    """Where the leads together change most quickly."""
    activity = ndimage.gaussian_filter1d(np.linalg.norm(_slopes(leads), axis=1), _ACTIVITY_MS)
    peaks = _peaks_of(activity, ~_is_in_t_wave(leads, activity), _REFRACTORY_MS)
    # A narrow T wave soon follows its complex, and is far less steep, as Pan and Tompkins noted.
    steps = np.linalg.norm(np.gradient(_filtered(leads, 60, "lowpass"), axis=0), axis=1)
    steepest = ndimage.maximum_filter1d(steps, len(_COMPARED_MS))[peaks]
    is_t_wave = (np.diff(peaks) < _LATEST_T_MS) & (2 * steepest[1:] < steepest[:-1])
    return np.delete(peaks, 1 + np.flatnonzero(is_t_wave))


def _matches(sharp: Array, times: _Times, template: Array) -> tuple[_Times, NDArray[np.bool_]]:
    """The times at which the complexes match it best, and whether they have its shape."""
    reach = np.arange(_COMPARED_MS[0] - _MOST_SHIFT_MS, _COMPARED_MS[-1] + _MOST_SHIFT_MS + 1)
    pieces = sharp[times[:, None] + reach]
    products = signal.fftconvolve(pieces, template[None, ::-1], "valid", axes=1).sum(axis=2)
    energies = signal.fftconvolve((pieces**2).sum(axis=2), np.ones((1, len(template))), "valid", 1)
    aligned = times + (2 * products - energies).argmax(axis=1) - _MOST_SHIFT_MS
    differences = np.linalg.norm(sharp[aligned[:, None] + _COMPARED_MS] - template, axis=(1, 2))
    return aligned, differences < _MOST_DIFFERENCE * np.linalg.norm(template)


def _of_one_shape(sharp: Array, times: _Times, all_times: _Times, like: float | None) -> _Times:
    """Aligned. Of shapes that are about as common, as in bigeminy, the ectopic one comes early."""
    if like is None:
        candidates = np.random.default_rng(0).permutation(times)[:_MOST_TEMPLATES]
    else:
        candidates = times[[abs(times - like * RATE_HZ).argmin()]]
        if abs(candidates[0] - like * RATE_HZ) > _REFRACTORY_MS:
            raise BadInputError("no whole beat lies at the time that was given")
    groups = [times[_matches(sharp, times, sharp[at + _COMPARED_MS])[1]] for at in candidates]
    most = max(map(len, groups))
    if like is None and most == 1 < len(times):
        raise BadInputError("no two of its beats are alike; choose one with --like SECONDS")
    pauses = np.diff(all_times, prepend=np.nan)

    def pause_before(group: _Times) -> float:
        own = pauses[np.isin(all_times, group) & ~np.isnan(pauses)]
        return float(np.median(own)) if len(own) else 0

    common = [number for number, group in enumerate(groups) if 3 * len(group) >= 2 * most]
    best = max(common, key=lambda number: pause_before(groups[number]))
    aligned, alike = _matches(sharp, times, sharp[candidates[best] + _COMPARED_MS])
    template = np.median(sharp[aligned[alike][:, None] + _COMPARED_MS], axis=0)
    aligned, alike_now = _matches(sharp, times, template)
    beats = aligned[alike_now if alike_now.any() else alike]
    return np.clip(beats, _BEFORE_MS, None)


def _onset_of(beat: Array, chosen: _Complexes, hints: Hints, stimuli: list[int]) -> int:
    """From the middle of the complex."""
    middles = chosen.beats
    if hints.onset is not None:
        onsets = round(hints.onset * RATE_HZ) - middles
        if not len(onsets := onsets[(onsets < 0) & (onsets >= -_EARLIEST_MS)]):
            raise BadInputError(f"no complex is steep within {_EARLIEST_MS} ms after --onset")
        return int(onsets[0])
    onset = onset_in(beat, _EARLIEST_MS, chosen.cycle())
    times = np.subtract.outer(stimuli, middles - _EARLIEST_MS).ravel()
    lags = times - (_EARLIEST_MS - _USUAL_MIDDLE_MS if onset is None else onset)
    times = np.sort(times[(lags > _STIMULUS_MS[0]) & (lags < _STIMULUS_MS[1]) & (times > 0)])
    if len(times) > len(middles) // 2:
        onset = paced_onset(beat, onset, int(times[len(middles) // 2]))
    if onset is None:
        raise BadInputError(
            "the leads do not rest before a complex, so its onset can't be told from the wave "
            "before it; give the time at which one complex begins, as --onset SECONDS"
        )
    return onset - _EARLIEST_MS


def _baseline(leads: Array, onsets: _Times) -> Array:
    """A spline through the level just before each complex, when the ventricles are at rest."""
    levels = leads.take(onsets[:, None] + LEVEL_MS, axis=0, mode="clip").mean(axis=1)
    if len(onsets) == 1:
        return np.asarray(levels)
    spline = interpolate.CubicSpline(onsets + LEVEL_MS.mean(), levels, bc_type="natural")
    return np.asarray(spline(np.arange(len(leads))))


def _wander(leads: Array, is_gap: NDArray[np.bool_], chosen: int) -> Array | float:
    """Up to a constant, as the commonest beats show it, if they are more than the `chosen` ones."""
    with suppress(BadInputError):  # No two may be alike.
        if len(common := _Complexes.of(leads, is_gap, Hints()).beats) > chosen:
            return _baseline(leads, common - _USUAL_MIDDLE_MS)
    return 0
