"""Electrodes that were exchanged on the patient, as far as a beat's own leads show it.

Such leads keep their sums. But eight leads of one heart have few degrees of freedom, so a fault
shows as a course through the leads that real hearts seldom take, and that is a usual one once the
fault is undone. The figures are in journal/exchanged-electrodes.md.
"""

from itertools import combinations

import numpy as np
from scipy import signal

from ._ecg_beats import MedianBeat
from ._ecg_leads import LIMB_LEADS
from ._errors import BadInputError
from ._result import Array

_CHEST = [f"V{number}" for number in range(1, 7)]
EIGHT = ["I", "II", *_CHEST]
# The Cholesky factor of the covariance of these leads' slopes, as bench/ecg_electrodes.py gives it
# for 100 records of LUDB (Kalyakulina and others, 2020).
_USUAL = (
    np.array(
        [
            [222, 0, 0, 0, 0, 0, 0, 0],
            [176, 183, 0, 0, 0, 0, 0, 0],
            [-146, -89, 184, 0, 0, 0, 0, 0],
            [16, -132, 305, 157, 0, 0, 0, 0],
            [210, 7, 275, 161, 171, 0, 0, 0],
            [366, 146, 135, 113, 156, 143, 0, 0],
            [356, 150, 43, 44, 77, 117, 79, 0],
            [279, 125, -14, 4, 24, 57, 65, 43],
        ]
    )
    / 1000
)
_COMPARED_MS = 400
_FEWEST_LEADS = 6
_SURELY_BETTER, _PERHAPS_BETTER = 1.28, 1.1  # Times as odd as the mended leads.
_ODDEST_HEART = 7  # Against the slopes' own length. Usual hearts have 3.
_BETWEEN_LEGS = 0.04  # Of the largest limb lead.


def check_electrodes(names: list[str], beat: MedianBeat) -> list[str]:
    """Refuses a sure exchange, and returns a note on a possible one."""
    leads = dict(zip(names, beat.values[:_COMPARED_MS].T, strict=True))
    if len(limbs := [name for name in LIMB_LEADS if name in leads]) >= 2:
        sums = np.linalg.pinv([LIMB_LEADS[name] for name in limbs])
        leads["I"], leads["II"] = sums @ [leads[name] for name in limbs]
    gain, fault = _likeliest_fault(leads)
    if sure := _leg_on_an_arm(leads) or (fault if gain > _SURELY_BETTER else None):
        raise BadInputError(f"{sure}; mend the record, or give --electrodes-checked if it is right")
    return [f"check whether {fault}"] if gain > _PERHAPS_BETTER else []


def _leg_on_an_arm(leads: dict[str, Array]) -> str | None:
    """The two legs have almost one potential."""
    if not {"I", "II"} <= {*leads}:
        return None
    one, two = leads["I"], leads["II"]
    sizes = {
        ("I", "both arms' electrodes are on the legs"): np.std(one),
        ("II", "the electrodes of the right arm and a leg are exchanged"): np.std(two),
        ("III", "the electrodes of the left arm and a leg are exchanged"): np.std(two - one),
    }
    name, cause = least = min(sizes, key=sizes.__getitem__)
    is_flat = sizes[least] < _BETWEEN_LEGS * max(sizes.values())
    return f"its lead {name} is flat, so {cause}" if is_flat else None


def faults() -> dict[str, Array]:
    """What each single fault does to the eight leads. Doing it again undoes it."""
    names = ["the right arm", "the left arm", "the left leg", *_CHEST]
    to_leads = np.c_[[[-1, 1, 0], [-1, 0, 1], *[[-1 / 3] * 3] * 6], np.eye(8)[:, 2:]]
    found = {}
    for first, second in combinations(range(len(names)), 2):
        order = np.arange(len(names))
        order[[first, second]] = second, first
        pair = (
            "the two arms' electrodes"
            if second == 1
            else f"the electrodes of {names[first]} and {names[second]}"
        )
        found[f"{pair} are exchanged"] = to_leads[:, order] @ np.linalg.pinv(to_leads)
    for name in _CHEST:
        found[f"its lead {name} is inverted"] = np.diag(np.where(np.isin(EIGHT, name), -1.0, 1))
    return found


def slopes_of(rows: Array) -> Array:
    return np.asarray(signal.savgol_filter(rows[:_COMPARED_MS], 15, 2, deriv=1, axis=0))


def _likeliest_fault(leads: dict[str, Array]) -> tuple[float, str]:
    """With the factor by which the leads are odder than they would be without it."""
    has = np.isin(EIGHT, [*leads])
    if has.sum() < _FEWEST_LEADS:
        return 0, ""
    slopes = slopes_of(np.transpose([leads[name] for name in EIGHT if name in leads]))
    whitening = np.linalg.inv(np.linalg.cholesky(_USUAL[has] @ _USUAL[has].T))

    def oddness(mending: Array) -> float:
        return float(np.linalg.norm(slopes @ mending.T @ whitening.T, axis=1).sum())

    mended = [
        (oddness(matrix[has][:, has]), fault)
        for fault, matrix in faults().items()
        if np.allclose(matrix[has][:, ~has], 0)
    ]
    least, fault = min(mended)
    is_a_hearts = least < _ODDEST_HEART * np.linalg.norm(slopes, axis=1).sum()
    return (oddness(np.eye(has.sum())) / least, fault) if is_a_hearts else (0, "")
