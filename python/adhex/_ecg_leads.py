"""Which of a strip's channels are standard leads, and which of those can be trusted."""

import re
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from scipy import ndimage

from ._errors import BadInputError
from ._result import Array

_RATES_HZ = (100, 50_000)
LIMB_LEADS = {  # As sums of I and II.
    "I": (1, 0),
    "II": (0, 1),
    "III": (-1, 1),
    "aVR": (-0.5, -0.5),
    "aVL": (1, -0.5),
    "aVF": (-0.5, 1),
}
_LEADS = [
    *LIMB_LEADS,
    *(f"V{number}" for number in range(1, 10)),
    *("V3R", "V4R", "V5R", "V6R", "VX", "VY", "VZ"),
]
_LEAD = re.compile(
    r"(?:(?:ecg|lead)[ _])?(-?)(?:d(?=i))?(\w+?)(?:_[mu]v)?"
    r"(?:\s*[(\[](?:einthoven|goldberger|wilson|frank|(.*))[)\]])?"
)
_NOISY_MV, _NOISY_RATIO = 0.05, 8  # A lead's usual step from sample to sample must exceed both.
_LONGEST_REST_SECONDS = 2  # A lead that keeps one value for longer has dropped out.
_CLIPPED_MV = 0.02  # No peak rises by this in one step, and then stays level for two.
_MOST_CLIPPED_PEAKS = 2


@dataclass(frozen=True)
class Strip:
    names: list[str]
    values: Array
    """In mV, with a row for each sample, and NaN where there is none."""
    rate: float
    start: float = 0
    """Seconds from the record's beginning."""
    low_passes: dict[str, float] = field(default_factory=dict)
    """In Hz, of each lead that states one."""
    notes: list[str] = field(default_factory=list)

    def without(self, causes: dict[str, str]) -> "Strip":
        """Leaves out those leads, each with a note that gives its cause."""
        is_kept = [name not in causes for name in self.names]
        return replace(
            self,
            names=[name for name in self.names if name not in causes],
            values=self.values[:, is_kept],
            notes=self.notes + [f'"{name}" {why}, and is left out' for name, why in causes.items()],
        )


class Lead(NamedTuple):
    name: str
    sign: int
    """Cabrera's "-aVR" has one."""
    remark: str | None
    """In brackets after the name."""


def lead_called(name: str) -> Lead | None:
    parts = _LEAD.fullmatch(name.strip().lower()[:100])
    lead = next((one for one in _LEADS if parts and one.lower() == parts[2]), None)
    return Lead(lead, -1 if parts[1] else 1, parts[3]) if parts and lead else None


def standard_leads(strip: Strip) -> Strip:
    """In their usual order, with a note on each channel that is left out."""
    if not any(map(lead_called, strip.names)):
        raise BadInputError(f"none of {strip.names[:16]} is a lead such as II or V1")
    if not _RATES_HZ[0] <= strip.rate <= _RATES_HZ[1]:
        raise BadInputError(f"it has {strip.rate:g} samples a second, and an ECG 100 to 50000")
    _refuse_remarks(strip.names)
    leads, notes = dict[str, Array](), list(strip.notes)
    for name, stored in zip(strip.names, strip.values.T, strict=True):
        values = _without_dropouts(stored, strip.rate)
        recorded = values[~np.isnan(values)]
        if not (lead := lead_called(name)):
            notes.append(f'"{name}" is no standard lead, and is left out')
        elif 2 * len(recorded) <= len(values) or np.ptp(recorded) == 0:
            notes.append(f'"{name}" is flat or mostly missing, and is left out')
        elif _is_clipped(recorded):
            notes.append(f'"{name}" has clipped peaks, and is left out')
        elif lead.name in leads:
            raise BadInputError(f"it has the lead {lead.name} twice")
        else:
            leads[lead.name] = lead.sign * values
    if not leads:
        raise BadInputError(f"it has no sound lead: {'; '.join(notes[:16])}")
    noises = {name: np.median(abs(np.diff(lead[~np.isnan(lead)]))) for name, lead in leads.items()}
    most_noise = max(_NOISY_MV, _NOISY_RATIO * float(np.median([*noises.values()])))
    noisy = [name for name, noise in noises.items() if noise > most_noise]
    names = [lead for lead in _LEADS if lead in leads]
    strip = replace(strip, names=names, values=np.transpose([leads[n] for n in names]), notes=notes)
    return strip.without(dict.fromkeys(noisy, "is far noisier than the others"))


def _refuse_remarks(names: list[str]) -> None:
    """One that only some leads have may change their sign or gain, as in "V1 (x0.5)"."""
    remarks = {lead.remark: name for name in names if (lead := lead_called(name))}
    if len(remarks) > 1:
        first, second, *_ = remarks.values()
        raise BadInputError(
            f'its leads "{first}" and "{second}" differ in their brackets, and so may differ in '
            "sign or gain; bring them to one scale, and remove the brackets"
        )


def _without_dropouts(values: Array, rate: float) -> Array:
    """Recorders fill a gap with 0, or with the last value."""
    runs = np.cumsum(np.append(False, values[1:] != values[:-1]))
    is_stuck = np.bincount(runs)[runs] > _LONGEST_REST_SECONDS * rate
    return np.where(np.isfinite(values) & ~is_stuck, values, np.nan)


def _is_clipped(values: Array) -> bool:
    """Whether peaks run into the lead's highest or lowest value, and stay there."""
    is_level = ndimage.binary_opening((values == values.min()) | (values == values.max()), [1] * 3)
    is_entered = is_level[1:] & (abs(np.diff(values)) > _CLIPPED_MV)
    is_peak = abs(values[1:] - np.median(values)) > np.ptp(values) / 4
    return bool((is_entered & is_peak).sum() > _MOST_CLIPPED_PEAKS)
