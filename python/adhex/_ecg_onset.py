"""Where the QRS complex of a median beat begins. Here a sample is a millisecond.

It begins at the end of the last quiet stretch before its first steep slope, if that is at the level
of rest. But a wide complex may begin with a low wave whose top is quiet too. A recorder keeps no
absolute level, so rest is told by the course since the last complex: P and T waves come back to
where they began, and a first wave does not. The figures are in journal/median-beats.md.
"""

import numpy as np
from scipy import ndimage, signal

from ._result import Array

LEVEL_MS = np.arange(-24, -4)  # From the onset. It is a period of 50 Hz.

_STEEP_MS = (-120, 60)  # From the middle of the complex: where its first steep slope may lie.
_LATEST_STEEP_MS, _LONGEST_END_MS = 120, 80  # After that middle, and after the last such slope.
_STEEP = 0.4  # Of the steepest slope.
_QUIET_MS, _SEARCHED_MS = 12, 140
_SMOOTHING_MS = 4
_LONGEST_FIRST_WAVE_MS = 180
_LEAST_FIRST_WAVE, _LEAST_T_WAVE = 0.08, 0.04  # Of the complex.
_LEAST_SHIFT, _RESTED_MS = 0.025, np.arange(-80, -4)  # Of the complex, and from a stimulus.
_HIGHEST_P_MV = 0.3
_SHORTEST_T_MS, _LONGEST_ST_MS = 70, 130  # From the end of a complex.
_STILL, _STILL_MS = 0.12, [True] * 25
_MOSTLY_AT_REST_MS = 450  # Between two complexes.
_MOST_PR_LEVEL = 0.8  # Of a P wave's height.
_END_OF_COMPLEX_MS, _SAME_WAY_COSINE = 20, 0.8
_NEAR_REST, _NEW_LEVEL = 0.4, 0.55  # Of a first wave's height.


def onset_in(beat: Array, middle: int, cycle: int) -> int | None:
    """None if the wave before the first steep slope may be the complex's own or another."""
    slopes = np.linalg.norm(signal.savgol_filter(beat, 9, 2, deriv=1, axis=0), axis=1)
    first, last = middle + _STEEP_MS[0], middle + _STEEP_MS[1]
    steepest = slopes[first:last].max()
    steep = first + np.flatnonzero(slopes[first : middle + _LATEST_STEEP_MS] >= _STEEP * steepest)
    restless = ndimage.maximum_filter1d(slopes, _QUIET_MS, origin=(_QUIET_MS - 1) // 2)

    start = max(steep[0] - _SEARCHED_MS, -LEVEL_MS[0])
    before, after = restless[start : steep[0]], restless[steep[-1] :][:_LONGEST_END_MS]
    is_quiet = before <= 1.5 * np.quantile(before, 0.25) + 0.02 * steepest
    onset = int(start + np.flatnonzero(is_quiet)[-1])
    end = steep[-1] + (after <= 1.5 * after.min() + 0.05 * steepest).argmax()

    smooth, top = ndimage.gaussian_filter1d(beat, _SMOOTHING_MS, axis=0), onset - _SMOOTHING_MS
    between = np.vstack([smooth[end:cycle], smooth[max(end - cycle, 0) : top]])
    longest = max(between, smooth[end:], key=len)  # A pause follows an ectopic beat.
    rest = np.median(longest, axis=0) if len(longest) > _MOSTLY_AT_REST_MS else None
    size = np.linalg.norm(beat[onset:last] - beat[onset], axis=1).max()
    if (length := _first_wave_in(between, rest, size)) == 0:
        return None if rest is None and _has_rested_elsewhere(between, size) else onset
    return None if length is None or top - length < -LEVEL_MS[0] else top - length


def paced_onset(beat: Array, onset: int | None, stimulus: int) -> int | None:
    """A stimulus settles what the beat leaves open. Before it, a faint wave is what is left of its
    spike, and a clear one the heart's own, as in a fusion beat. After it, any wave is paced."""
    first, last = sorted([stimulus, max(stimulus + LEVEL_MS[0], 0) if onset is None else onset])
    swings = np.linalg.norm(beat[first:] - beat[first], axis=1)
    # A faint wave counts too if the beat would have its baseline on it, and rested before it.
    levels = beat.take(np.add.outer([first, last], LEVEL_MS), 0, mode="clip").mean(axis=1)
    unrest = np.linalg.norm(np.ptp(beat.take(first + _RESTED_MS, 0, mode="clip"), axis=0))
    is_shifted = np.linalg.norm(levels[1] - levels[0]) > max(_LEAST_SHIFT * swings.max(), unrest)
    is_faint = swings[: last - first + 1].max() < _LEAST_FIRST_WAVE * swings.max()
    if is_faint and not (is_shifted and first == stimulus):
        return last
    return None if onset is None else first


def _first_wave_in(between: Array, rest: Array | None, size: float) -> int | None:
    """The ms of the next complex's own wave at the end of the rows between two complexes' steep
    parts. None if that may as well be an atrial wave, or the fall of a raised ST segment.
    Only a slow rhythm shows its level of `rest`."""
    if len(between) <= _SHORTEST_T_MS:
        return None

    def distances(level: Array) -> Array:
        return np.asarray(np.linalg.norm(between - level, axis=1))

    speeds, ms = np.linalg.norm(np.gradient(between, axis=0), axis=1), np.arange(len(between))
    paces = speeds / np.maximum.accumulate(speeds[::-1] + 1e-12)[::-1]
    rises, from_rest = distances(between[-1]), distances(between[0] if rest is None else rest)
    is_foot = (paces < _STEEP) & (rises > _LEAST_FIRST_WAVE * size)
    is_foot &= ms >= max(len(between) - _LONGEST_FIRST_WAVE_MS, _SHORTEST_T_MS)
    if not is_foot.any():
        return 0
    # An ST segment may lie at the first wave's level. No T wave has so long a level top.
    is_still = is_foot & ndimage.binary_opening((paces < _STILL) & (ms > _LONGEST_ST_MS), _STILL_MS)
    feet = np.flatnonzero(is_still if is_still.any() else is_foot)
    foot = feet[from_rest[feet].argmin()]
    is_ventricular = abs(between[-1] - between[foot]).max() > _HIGHEST_P_MV
    from_foot = distances(between[foot])
    # The atria's recovery shifts the PR and ST segments alike.
    comes_back = rises[foot] < _MOST_PR_LEVEL * from_foot[foot:].max()
    if not is_ventricular and (comes_back or rises[0] < _NEW_LEVEL * rises[foot]):
        return 0
    starts_at_rest = from_rest[foot] < _NEAR_REST * from_rest[-1]
    is_new_level = rises[:foot].min() > _NEW_LEVEL * rises[foot]
    has_left_rest = from_rest[-1] > _LEAST_FIRST_WAVE * size and (starts_at_rest or is_new_level)
    if not (has_left_rest or is_still[foot]):
        return 0
    t_wave = np.minimum(from_rest, from_foot)[:foot].max()
    has_had_t_wave = rest is not None or t_wave > max(_LEAST_T_WAVE * size, from_rest[foot])
    if not (is_ventricular and starts_at_rest and has_had_t_wave):
        return None
    return len(between) - int(ms[(paces < _STEEP) & (from_foot < rises[foot] / 2)][-1])


def _has_rested_elsewhere(between: Array, size: float) -> bool:
    """A check of the onset at the end of those rows: whether the leads stood still after a whole T
    wave, and then took another way to a level that is too far off for the atria."""
    rows = between[_END_OF_COMPLEX_MS:]
    speeds = np.linalg.norm(np.gradient(rows, axis=0), axis=1)
    first = max(len(between) - _LONGEST_FIRST_WAVE_MS, _SHORTEST_T_MS) - _END_OF_COMPLEX_MS
    for at in range(first, len(rows) - _END_OF_COMPLEX_MS):
        wave, course = rows[-1] - rows[at], rows[: at + 1] - rows[0]
        height, farthest = np.linalg.norm(wave), np.linalg.norm(rows[at:] - rows[at], axis=1).max()
        is_ventricular = abs(wave).max() > _HIGHEST_P_MV and height > _LEAST_FIRST_WAVE * size
        if not is_ventricular or height < _MOST_PR_LEVEL * farthest:
            continue
        # A T wave's own top is still too, but the leads come straight to it.
        along = np.clip(course @ course[-1] / (course[-1] @ course[-1] + 1e-12), 0, 1)
        detours = np.linalg.norm(course - np.outer(along, course[-1]), axis=1)
        top = int(detours.argmax())
        fall = rows[at] - rows[top]
        if (
            detours[top] > _LEAST_T_WAVE * size
            and speeds[at] < _STILL * min(speeds[top : at + 1].max(), speeds[at:].max())
            and fall @ wave < _SAME_WAY_COSINE * np.linalg.norm(fall) * height
        ):
            return True
    return False
