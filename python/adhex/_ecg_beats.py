"""The median of a strip's beats of one shape. Here a sample is a millisecond.

Filters only find and align the beats. The median is of the samples as they were recorded, less a
baseline, hum and spikes, so it has no distortion that a fit would have to imitate.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import interpolate, ndimage, signal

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
_SLOWEST_BEAT_MS = 2000
_LEAST_HEIGHT = 0.3  # Of a typical complex's.
_LEAST_CONTRAST = 2.5  # Of a complex's slope against the quietest tenth of the strip.
_COMPARED_MS = np.arange(-70, 90)
_MOST_SHIFT_MS = 30
_MOST_DIFFERENCE = 0.35  # Between complexes of one shape, against their size.
_MOST_TEMPLATES = 40
_BEFORE_MS, _AFTER_MS = 200, 600  # Of a beat, from the middle of its complex.
_EARLIEST_MS = 300  # Before that middle, since a wide complex may be steepest at its end.
_AT_REST = 0.2  # Of a complex's size.
_MOSTLY_AT_REST_MS = 300  # After the middle. The median of a shorter beat may be no level of rest.
_SIZES_MV = (0.03, 20)  # Of a complex, in its largest lead.
_QUIET_MS, _SEARCHED_MS = 12, 140
_LEVEL_MS = np.arange(-24, -4)  # From the onset. It is a period of 50 Hz.


@dataclass(frozen=True)
class MedianBeat:
    values: Array
    """From the onset of the QRS complex, with a row for each ms."""
    onsets: Array
    """Of the beats that it is made of, in seconds."""
    others: Array
    """The times of the remaining complexes."""
    scatter: float
    """In mV: the root mean square of a typical complex's difference from it."""


def median_beat(values: Array, rate: float, like: float | None, lead_in: int) -> MedianBeat:
    """Of the beats that are like the one at `like` seconds, or else of the commonest shape."""
    if len(values) / rate < (_BEFORE_MS + _REFRACTORY_MS) / RATE_HZ:
        raise BadInputError("it is too short to hold a beat with its baseline")
    leads, is_gap = _by_milliseconds(values, rate)
    leads = _without_mains(leads)
    sharp = _filtered(leads, [3, 40], "bandpass")
    found = _find_complexes(leads)
    whole = found[(found >= _BEFORE_MS) & (found < len(leads) - _REFRACTORY_MS)]
    is_near_gap = ndimage.maximum_filter1d(is_gap, 2 * _BEFORE_MS)
    if not len(whole := whole[~is_near_gap[whole]]):
        raise BadInputError("no whole beat was found in it, with all leads recorded")
    beats = _of_one_shape(sharp, whole, found, like)

    def median(leads: Array) -> Array:
        """The next complex, and all that follows it, is no part of a beat."""
        following = np.append(found, len(leads) + _BEFORE_MS)[np.searchsorted(found, beats + 100)]
        ends = np.minimum(np.maximum(following - _BEFORE_MS, beats + 150), len(leads))
        at = beats[:, None] + np.arange(-_EARLIEST_MS, min(_AFTER_MS, int(np.median(ends - beats))))
        is_own = (at < ends[:, None]) & ~is_gap.take(at, mode="clip")
        is_own[:, :_EARLIEST_MS] = True
        at = at[:, : np.append(is_own.any(axis=0), False).argmin()]
        samples = leads.take(at, axis=0, mode="clip")
        return np.asarray(
            np.nanmedian(np.where(is_own[:, : at.shape[1], None], samples, np.nan), 0)
        )

    onset = _onset_in(median(_filtered(leads, 0.5, "highpass"))) - _EARLIEST_MS
    leads = leads - _baseline(leads, beats + onset)
    typical = median(leads)
    complexes = leads[beats[:, None] + _COMPARED_MS] - typical[_EARLIEST_MS + _COMPARED_MS]
    size = np.ptp(typical[_EARLIEST_MS + _COMPARED_MS], axis=0).max()
    if not _SIZES_MV[0] < size < _SIZES_MV[1]:
        raise BadInputError(f"its complexes would be {size:.2g} mV; check their unit and gain")
    if lead_in > _EARLIEST_MS + onset:
        raise BadInputError(f"the lead-in can be at most {_EARLIEST_MS + onset} ms")
    others = found[abs(found[:, None] - beats).min(axis=1) > 2 * _MOST_SHIFT_MS]
    return MedianBeat(
        typical[_EARLIEST_MS + onset - lead_in :],
        (beats + onset) / RATE_HZ,
        others / RATE_HZ,
        float(np.median(np.sqrt((complexes**2).mean(axis=(1, 2))))),
    )


def _filtered(
    leads: Array, cutoffs: float | list[float], kind: str, rate: float = RATE_HZ
) -> Array:
    sections = signal.butter(2, cutoffs, kind, fs=rate, output="sos")
    return np.asarray(signal.sosfiltfilt(sections, leads, axis=0, padlen=min(len(leads) - 1, 1000)))


def _by_milliseconds(values: Array, rate: float) -> tuple[Array, NDArray[np.bool_]]:
    """With straight lines across the gaps and a pacemaker's spikes; and where the gaps are."""
    times, is_known = np.arange(len(values)) * RATE_HZ / rate, np.isfinite(values)
    is_sound = is_known & ~_spikes_in(values, rate)[:, None]
    bridged = np.transpose(
        [
            np.interp(times, times[known], lead[known])
            for lead, known in zip(values.T, is_sound.T, strict=True)
        ]
    )
    if rate > 1.01 * RATE_HZ:
        bridged = _filtered(bridged, 0.4 * RATE_HZ, "lowpass", rate)
    wanted = np.arange(int(times[-1] + 1e-6) + 1)
    is_gap = np.interp(wanted, times, ~is_known.all(axis=1)) > 0
    return interpolate.make_interp_spline(times, bridged)(wanted), is_gap


def _spikes_in(values: Array, rate: float) -> NDArray[np.bool_]:
    """Where a lead goes both up and down, each more steeply than any heart's signal does."""
    width = 2 * math.ceil(_SPIKE_MS * rate / RATE_HZ / 2) + 1
    slopes = np.nan_to_num(np.diff(values, axis=0, append=np.nan)) * rate / RATE_HZ
    rises, falls = (
        ndimage.maximum_filter1d(sign * slopes > _STEEPEST_MV_PER_MS, width, 0) for sign in (1, -1)
    )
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


def _find_complexes(leads: Array) -> _Times:
    """Where the leads together change most quickly, within the band of a QRS complex."""
    slopes = np.linalg.norm(np.gradient(_filtered(leads, [5, 25], "bandpass"), axis=0), axis=1)
    activity = ndimage.gaussian_filter1d(slopes, 25)
    parts = np.array_split(activity, max(len(activity) // _SLOWEST_BEAT_MS, 1))
    typical = np.median([part.max() for part in parts])
    least = max(_LEAST_HEIGHT * typical, _LEAST_CONTRAST * np.quantile(activity, 0.1))
    peaks = signal.find_peaks(activity, height=least, distance=_REFRACTORY_MS)[0]
    # A tall T wave soon follows its complex, and is far less steep, as Pan and Tompkins noted.
    steps = np.linalg.norm(np.gradient(_filtered(leads, 60, "lowpass"), axis=0), axis=1)
    steepest = ndimage.maximum_filter1d(steps, len(_COMPARED_MS))[peaks]
    is_t_wave = (np.diff(peaks) < _LATEST_T_MS) & (2 * steepest[1:] < steepest[:-1])
    return np.delete(peaks, 1 + np.flatnonzero(is_t_wave))


def _matches(sharp: Array, times: _Times, template: Array) -> tuple[_Times, NDArray[np.bool_]]:
    """The times at which the complexes match it best, and whether they have its shape."""
    reach = np.arange(_COMPARED_MS[0] - _MOST_SHIFT_MS, _COMPARED_MS[-1] + _MOST_SHIFT_MS + 1)
    pieces = sharp[times[:, None] + reach]
    products = signal.fftconvolve(pieces, template[None, ::-1], "valid", axes=1).sum(axis=2)
    aligned = times + products.argmax(axis=1) - _MOST_SHIFT_MS
    differences = np.linalg.norm(sharp[aligned[:, None] + _COMPARED_MS] - template, axis=(1, 2))
    return aligned, differences < _MOST_DIFFERENCE * np.linalg.norm(template)


def _of_one_shape(sharp: Array, times: _Times, all_times: _Times, like: float | None) -> _Times:
    """Aligned. Of shapes that are about as common, as in bigeminy, the ectopic one comes early."""
    if like is None:
        candidates = np.random.default_rng(0).permutation(times)[:_MOST_TEMPLATES]
    else:
        candidates = times[[abs(times - like * RATE_HZ).argmin()]]
        if abs(candidates[0] - like * RATE_HZ) > _REFRACTORY_MS:
            raise BadInputError("--like names no whole beat")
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


def _onset_in(beat: Array) -> int:
    """The end of the last quiet stretch before the complex's first steep slope.

    A wide complex may have a level top before that slope, which is quiet but far from rest.
    """
    slopes = np.linalg.norm(signal.savgol_filter(beat, 9, 2, deriv=1, axis=0), axis=1)
    first, last = _EARLIEST_MS - 120, _EARLIEST_MS + 60
    steepest = slopes[first:last].max()
    steep = first + int((slopes[first:] > 0.4 * steepest).argmax())
    restless = ndimage.maximum_filter1d(slopes, _QUIET_MS, origin=(_QUIET_MS - 1) // 2)

    def last_quiet(end: int) -> int:
        start = max(end - _SEARCHED_MS, -int(_LEVEL_MS[0]))
        threshold = 1.5 * np.quantile(restless[start:end], 0.25) + 0.02 * steepest
        return start + int(np.flatnonzero(restless[start:end] <= threshold)[-1])

    onset = last_quiet(steep)
    if len(beat) < _EARLIEST_MS + _MOSTLY_AT_REST_MS:
        return onset
    heights = np.linalg.norm(beat - np.median(beat, axis=0), axis=1)
    at_rest = np.flatnonzero(heights[: onset + 1] < _AT_REST * heights[first:last].max())
    is_on_top = len(at_rest) and -_LEVEL_MS[0] < at_rest[-1] < onset
    return last_quiet(int(at_rest[-1])) if is_on_top else onset


def _baseline(leads: Array, onsets: _Times) -> Array:
    """A spline through the level just before each complex, when the ventricles are at rest."""
    levels = leads.take(onsets[:, None] + _LEVEL_MS, axis=0, mode="clip").mean(axis=1)
    if len(onsets) == 1:
        return np.asarray(levels)
    spline = interpolate.CubicSpline(onsets + _LEVEL_MS.mean(), levels, bc_type="natural")
    return np.asarray(spline(np.arange(len(leads))))
