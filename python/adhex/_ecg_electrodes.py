"""Electrodes that were exchanged on the patient, as far as a beat's own leads show it.

Such leads keep their sums. The limits here are far beyond what abnormal hearts give, so many
exchanges pass: see journal/median-beats.md.
"""

from collections.abc import Iterator
from itertools import combinations

import numpy as np

from ._ecg_beats import MedianBeat
from ._ecg_leads import LIMB_LEADS
from ._errors import BadInputError
from ._result import Array

_COMPARED_MS = 400
_CHEST = [f"V{number}" for number in range(1, 7)]
_SURELY_SMOOTHER, _PERHAPS_SMOOTHER = 6, 2.5
_NEIGHBOURS_SUM = 1.7  # Times the lead between them, since they lie about 30 degrees to its sides.
_BETWEEN_LEGS = 0.04  # Of the largest limb lead.
_P_WAVE_MS = slice(-220, -20)
_P_WAVE_MV = (0.04, 0.3)
_LEAST_CYCLE_SECONDS = 0.6  # In a faster rhythm, the last T wave may pass for a P wave.
_OPPOSITE = -0.7  # A correlation.


def check_electrodes(names: list[str], beat: MedianBeat) -> list[str]:
    """Refuses a sure exchange, and returns a note on a possible one."""
    leads = dict(zip(names, beat.values[:_COMPARED_MS].T, strict=True))
    gain, fault = max(_chest_faults(leads), default=(0, ""))
    sure = _leg_on_an_arm(leads) or _arms_exchanged(names, beat)
    if sure := sure or (fault if gain > _SURELY_SMOOTHER else None):
        raise BadInputError(f"{sure}; mend the record, or give --electrodes-checked if it is right")
    return [f"check whether {fault}"] if gain > _PERHAPS_SMOOTHER else []


def _leg_on_an_arm(leads: dict[str, Array]) -> str | None:
    """The two legs have almost one potential."""
    if len(limbs := [name for name in LIMB_LEADS if name in leads]) < 2:
        return None
    one, two = np.linalg.pinv([LIMB_LEADS[name] for name in limbs]) @ [leads[n] for n in limbs]
    sizes = {
        ("I", "both arms' electrodes are on the legs"): np.std(one),
        ("II", "the electrodes of the right arm and a leg are exchanged"): np.std(two),
        ("III", "the electrodes of the left arm and a leg are exchanged"): np.std(two - one),
    }
    name, cause = least = min(sizes, key=sizes.__getitem__)
    is_flat = sizes[least] < _BETWEEN_LEGS * max(sizes.values())
    return f"its lead {name} is flat, so {cause}" if is_flat else None


def _arms_exchanged(names: list[str], beat: MedianBeat) -> str | None:
    """I and V6 both look from the left. A paced complex may be opposite in them, but not the
    P wave as well."""
    cycles = np.diff(np.union1d(beat.onsets, beat.others))
    if not {"I", "V6"} <= {*names} or not len(cycles) or np.median(cycles) < _LEAST_CYCLE_SECONDS:
        return None
    both = [names.index("I"), names.index("V6")]
    atria, ventricles = beat.before[_P_WAVE_MS, both], beat.values[:_COMPARED_MS, both]
    if not len(atria) or not all(_P_WAVE_MV[0] < mv < _P_WAVE_MV[1] for mv in np.ptp(atria, 0)):
        return None
    is_inverted = atria[:, 0].mean() < np.median(atria[:, 0])  # The median is its baseline.
    if is_inverted and all(np.corrcoef(one.T).min() < _OPPOSITE for one in (atria, ventricles)):
        return "its lead I is V6 upside down, so the two arms' electrodes are exchanged"
    return None


def _chest_faults(leads: dict[str, Array]) -> Iterator[tuple[float, str]]:
    """Each single fault, and how much more smoothly the leads would change without it."""
    if not {*_CHEST} <= {*leads}:
        return
    chest = np.array([leads[name] for name in _CHEST])
    roughness = _roughness(chest)
    for number, name in list(enumerate(_CHEST))[1:]:  # A bundle's block may invert V1 alone.
        signs = np.where(np.arange(len(chest)) == number, -1, 1)[:, None]
        yield roughness / _roughness(signs * chest), f"its lead {name} is inverted"
    for first, second in combinations(range(len(chest)), 2):
        mended = chest.copy()
        mended[[first, second]] = chest[[second, first]]
        names = f"{_CHEST[first]} and {_CHEST[second]}"
        yield roughness / _roughness(mended), f"its leads {names} are exchanged"


def _roughness(chest: Array) -> float:
    """Each lead's misfit between its neighbours, times the angle by which their shapes turn."""
    misfit = np.linalg.norm(chest[2:] + chest[:-2] - _NEIGHBOURS_SUM * chest[1:-1])
    shapes = chest / (np.linalg.norm(chest, axis=1, keepdims=True) + 1e-12)
    return float(
        misfit * np.arccos((shapes[1:] * shapes[:-1]).sum(axis=1).clip(-1, 1)).sum() + 1e-12
    )
