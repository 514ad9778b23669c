"""Whether a strip's leads show one heart at one time, so that one beat can stand for them all."""

import numpy as np
from scipy.sparse.csgraph import connected_components

from ._ecg_beats import Hints, MedianBeat, activities, median_beat
from ._ecg_leads import LIMB_LEADS, Strip
from ._errors import BadInputError
from ._result import Array

# The figures are in journal/median-beats.md.
_TOGETHER = 0.6  # The correlation of two leads' activities.
_CLEAR = 0.3  # A lead with complexes is mostly below this share of their activity.
_AT_A_COMPLEX, _FAINTEST_COMPLEX, _LEAST_RISE = 0.7, 0.25, 2.5
_MOST_LEFT_OUT = 2  # Leads that agree among themselves, as when one cable is tugged.
_COMPLEX_MS = 200
_FLAT_MV, _FLAT_SHARE = 0.05, 0.05  # Of the usual lead. A flat one is below both.
_MOST_LIMB_MISFIT = 0.2
_LIMB_STEP_MS = 10  # Over this time, a complex changes far more than wander does.


def agreed_beat(strip: Strip, hints: Hints) -> tuple[Strip, MedianBeat]:
    """The median beat of those leads that show it, and the strip of those leads."""
    if len(strip.names) > 1:
        strip = _without(strip, _apart(strip), "has no complexes where the others have theirs")
    beat = median_beat(strip.values, strip.rate, hints)
    if flat := _flat(strip.names, beat):
        strip = _without(strip, flat, "is flat")
        beat = median_beat(strip.values, strip.rate, hints)
    _require_sums(strip, beat)
    return strip, beat


def _without(strip: Strip, names: list[str], cause: str) -> Strip:
    # Nothing else tells what the last two limb leads do. If one is silent, the check of the
    # electrodes says why.
    if len({*strip.names} & {*LIMB_LEADS}) == 2:
        names = [name for name in names if name not in LIMB_LEADS]
    return strip.without(dict.fromkeys(names, cause))


def _apart(strip: Strip) -> list[str]:
    """The leads that are not active when most are. Refuses two groups that each show a heart."""
    active = activities(strip.values, strip.rate)
    _, groups = connected_components(np.corrcoef(active.T) > _TOGETHER)
    # Spikes, artefacts or ectopic beats may outweigh the complexes that two groups share.
    parts = [active[:, groups == group] for group in range(groups.max() + 1)]
    shares = [[_has_complexes_of(one, other.mean(axis=1)) for other in parts] for one in parts]
    groups = connected_components(np.array(shares))[1][groups]
    shown = np.bincount(groups, np.median(active, axis=0) < _CLEAR)
    if not shown.any():
        return []
    names, (first, *others) = np.array(strip.names), np.argsort(-shown, kind="stable")
    if others and shown[others[0]] > _MOST_LEFT_OUT:
        raise BadInputError(
            f"its leads {', '.join(names[groups == first])} have their complexes at other times "
            f"than {', '.join(names[groups == others[0]])}, so they were not recorded together; "
            "keep the leads of one time"
        )
    return [str(name) for name in names[groups != first]]


def _has_complexes_of(group: Array, other: Array) -> bool:
    """A complex may be faint in one lead, but not in several."""
    if np.median(other) >= _CLEAR:
        return False
    activity, faintest = group.mean(axis=1), _FAINTEST_COMPLEX * min(group.shape[1], 2)
    least = max(faintest, _LEAST_RISE * float(np.median(activity)))
    return bool(np.median(activity[other > _AT_A_COMPLEX * other.max()]) > least)


def _flat(names: list[str], beat: MedianBeat) -> list[str]:
    """An electrode that has come off may still pick up a trace of the others."""
    sizes = np.ptp(beat.values[:_COMPLEX_MS], axis=0)
    least = min(_FLAT_MV, _FLAT_SHARE * float(np.median(sizes)))
    return [name for name, size in zip(names, sizes, strict=True) if size < least]


def _require_sums(strip: Strip, beat: MedianBeat) -> None:
    """Three electrodes give all limb leads, so any two of those leads give the others. The mean of
    the complexes keeps those sums, and has little of the samples' rounding."""
    if len(limbs := [name for name in strip.names if name in LIMB_LEADS]) < 3:
        return
    lag, length = (max(round(ms * strip.rate / 1000), 1) for ms in (_LIMB_STEP_MS, _COMPLEX_MS))
    times = np.rint(beat.onsets * strip.rate).astype(int)[:, None] + np.arange(length)
    values = strip.values[:, np.isin(strip.names, limbs)].take(times, axis=0, mode="clip")
    steps = values[:, lag:] - values[:, :-lag]
    steps = np.where(np.isnan(steps).any(axis=2, keepdims=True), 0, steps).mean(axis=0).T
    sums = np.array([LIMB_LEADS[name] for name in limbs])
    misfits = np.linalg.norm(steps - sums @ np.linalg.pinv(sums) @ steps, axis=1)
    if np.linalg.norm(misfits) > _MOST_LIMB_MISFIT * np.linalg.norm(steps) / np.sqrt(len(limbs)):
        raise BadInputError(
            f"its lead {limbs[misfits.argmax()]} is not the sum of the other limb leads that "
            "it should be, so they have the wrong names, signs or gains, or were not recorded "
            "together"
        )
