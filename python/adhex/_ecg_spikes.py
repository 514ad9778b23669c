"""A pacemaker's spikes, once a recorder's filter has made them as wide as a small wave.

Such a spike has one course in all leads, is over within a few hundredths of a second, and is far
steeper than what lies on either side of it. A heart's narrow waves lie between steep slopes. A
spike that rings, or has a tail, is told by its likeness to a filter's response instead.
Here a sample is a millisecond.
"""

from dataclasses import dataclass, replace
from itertools import product

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, signal

from ._ecg_separation import unlikeness, without_spikes
from ._errors import BadInputError
from ._result import Array

_LEAST_HEIGHT, _LARGE_HEIGHT = 0.03, 0.12  # Of the beat's.
# Contrasts. Real waves reach 3 in twelve leads, where the large and narrow ones stay under 2.
_LEAST_CONTRAST, _SUSPECT_CONTRAST, _CLEAR_CONTRAST = 1.6, 2.2, 3
_CLEAR_IN_FEW_LEADS, _CONTRAST_OF_NO_WAVE = 8, 12
_MANY_LEADS = 8  # In fewer, an R wave may look just like a spike.
_NARROWEST_WAVE_MS, _NARROWEST_R_MS = 8, 14
_OUTSIDE_MS = 150  # From the middle of a complex.
_FLANK_MS = 7
_BEFORE_MS, _AFTER_MS = (3, 5, 7, 10, 14, 19), (3, 5, 7, 10, 14, 19, 25)  # Its top.
_REACH_MS = max(_AFTER_MS) + _FLANK_MS
_WIDEST_MS = 16  # At half its height.
_WIDEST_RESPONSE_MS, _WIDEST_IN_FEW_LEADS_MS = 21, 18  # Of a pulse that is told by its likeness.
_CREST_MS = 3
_MOST_LOOKS = 4
# A spike's shape leaves over 0.14 of most complexes' bends, but only 0.03 of a lone R wave's.
_MOST_UNLIKE, _MOST_UNLIKE_FOR_AN_R_WAVE = 0.07, 0.025
_MOST_DOUBT = 0.07  # Of the complex.
_RESTING_MS, _COMPLEX_MS = 40, (25, 130)  # Before its start, and after its end.


@dataclass(frozen=True, eq=False)
class Spike:
    times: NDArray[np.int64]
    """With both flanks."""
    top: int
    direction: Array
    """Its share in each lead, as a unit vector."""
    contrast: float
    """Its slopes, against the change of slope in its flanks; 0 if it was told by its likeness."""
    height: float
    """Against the beat's."""
    width: int
    """At half its height."""
    is_leading: bool = False
    """Whether a complex begins just after it."""

    @property
    def is_large(self) -> bool:
        return self.height > _LARGE_HEIGHT

    @property
    def is_clear(self) -> bool:
        """Whether it is no mere noise."""
        return self.is_large or self.is_leading or self.contrast > _CLEAR_IN_FEW_LEADS

    def is_among(self, others: list["Spike"]) -> bool:
        return any(abs(self.top - other.top) <= other.width for other in others)


def heart_in(
    beat: Array, middle: int, earlier: list[Spike], is_paced: bool
) -> tuple[Array, list[Spike]]:
    """A median beat without its spikes, and those spikes. The `earlier` ones are gone already."""
    heart, spikes, doubt = beat, list[Spike](), 0.0
    for _ in range(_MOST_LOOKS):  # One spike's ringing may hide another.
        found = _spikes_in(heart, middle, earlier + spikes, is_paced)
        if not (new := [one for one in found if not one.is_among(spikes)]):
            break
        spikes, heart = spikes + new, heart.copy()
        for spike in new:
            excess = _over_bridge(len(spike.times)) @ heart[spike.times] @ spike.direction
            heart[spike.times] -= np.outer(excess, spike.direction)
        width = max(spikes, key=lambda spike: spike.height).width
        heart, doubt = without_spikes(beat, heart, [spike.top for spike in spikes], width)
    if doubt > _MOST_DOUBT:
        raise BadInputError(
            "its pacemaker's spikes can't be told from the complex; record it with more leads, "
            "less filtering or bipolar pacing, or give --paced no if it has no pacemaker"
        )
    return heart, spikes


def _over_bridge(length: int) -> Array:
    """The matrix that takes a piece to its excess over a cubic through its flanks."""
    powers = np.vander(np.linspace(-1, 1, length), 4)
    flanks = np.r_[:_FLANK_MS, length - _FLANK_MS : length]
    excess = np.eye(length)
    excess[:, flanks] -= powers @ np.linalg.pinv(powers[flanks])
    excess[flanks] = 0
    return excess


def _spikes_in(beat: Array, middle: int, earlier: list[Spike], is_paced: bool) -> list[Spike]:
    """Of a median beat, from which the `earlier` ones were removed. Refuses a large pulse that may
    be a spike or a wave, unless the beat is known to be paced."""
    if (sharpest := _sharpest_in(beat)) and _has_a_spikes_shape(beat, sharpest, earlier):
        return [sharpest]
    has_many, pulses = beat.shape[1] >= _MANY_LEADS, _pulses_in(beat)
    least = _CLEAR_CONTRAST if has_many else _CLEAR_IN_FEW_LEADS

    def is_sure(pulse: Spike) -> bool:
        is_outside = abs(pulse.top - middle) > _OUTSIDE_MS
        is_no_notch = not pulse.is_large or (has_many and pulse.contrast > _CLEAR_IN_FEW_LEADS)
        is_too_narrow = pulse.width < _NARROWEST_WAVE_MS and is_no_notch
        is_no_wave = is_too_narrow or (has_many and pulse.contrast > _CONTRAST_OF_NO_WAVE)
        is_apart = pulse.is_leading or is_outside or is_no_wave
        return pulse.contrast > least and pulse.is_clear and is_apart

    spikes = [pulse for pulse in pulses if is_sure(pulse)]
    # One filter gives all spikes one width, so a second chamber's can be told within the complex.
    widths = [spike.width for spike in earlier + spikes if spike.is_large]
    widest = max(widths) + 1 if widths else _NARROWEST_R_MS - 1
    suspect = _SUSPECT_CONTRAST if has_many or widths or is_paced else np.inf
    for pulse in pulses:
        stands_out = pulse.contrast > suspect and pulse.width <= widest
        stands_out |= pulse.contrast > _CONTRAST_OF_NO_WAVE
        if pulse.is_large and pulse not in spikes and (stands_out or pulse.is_leading):
            if not (widths or is_paced):
                raise BadInputError(
                    f"its complexes have a pulse of {pulse.width} ms, which may be a pacemaker's "
                    "spike or the heart's own; give --paced yes or --paced no"
                )
            if pulse.width <= widest or not widths:
                spikes.append(pulse)
    return spikes


def _sharpest_in(beat: Array) -> Spike | None:
    """The pulse with the sharpest top, whatever its flanks are, if it is narrow and large."""
    crests = beat - ndimage.gaussian_filter1d(beat, _CREST_MS, 0)
    top = _REACH_MS + int(np.linalg.norm(crests[_REACH_MS:-_REACH_MS], axis=1).argmax())
    direction = crests[top] / np.linalg.norm(crests[top])
    course = beat[top - _REACH_MS : top + _REACH_MS] @ direction
    widest = _WIDEST_RESPONSE_MS if beat.shape[1] >= _MANY_LEADS else _WIDEST_IN_FEW_LEADS_MS
    peaks, found = signal.find_peaks(course, width=(0.6, widest))
    if not len(near := np.flatnonzero(abs(peaks - _REACH_MS) <= _CREST_MS)):
        return None
    width, height = round(found["widths"][near[0]]), found["prominences"][near[0]] / _size_of(beat)
    times = top + np.arange(-width - _FLANK_MS - 2, width + _FLANK_MS + 3)
    pulse = Spike(times, top, direction, 0, height, width)
    return pulse if pulse.is_large else None


def _has_a_spikes_shape(beat: Array, pulse: Spike, earlier: list[Spike]) -> bool:
    if pulse.is_among(earlier):
        return False
    has_a_twin = any(one.is_large and one.width + 2 >= pulse.width for one in earlier)
    may_be_r_wave = beat.shape[1] < _MANY_LEADS or pulse.width >= _NARROWEST_R_MS
    most = _MOST_UNLIKE_FOR_AN_R_WAVE if may_be_r_wave and not has_a_twin else _MOST_UNLIKE
    return pulse.width < _NARROWEST_WAVE_MS / 2 or unlikeness(beat, pulse.top, pulse.width) < most


def _size_of(beat: Array) -> float:
    return float(np.linalg.norm(beat - np.median(beat, axis=0), axis=1).max())


def _leads_a_complex(beat: Array, times: NDArray[np.int64]) -> bool:
    """Whether the beat rests before those times, and has about its largest swing just after."""
    start, end = times[_FLANK_MS], times[-_FLANK_MS]
    swings = np.linalg.norm(beat - beat[times[:_FLANK_MS]].mean(axis=0), axis=1)
    earlier = swings[max(start - _RESTING_MS, 0) : start].max()
    following = swings[end + _COMPLEX_MS[0] : end + _COMPLEX_MS[1]].max(initial=0)
    return bool(following > max(0.5 * swings[end:].max(), 4 * earlier))


def _pulses_in(leads: Array) -> list[Spike]:
    """All that may be spikes. Of those that overlap, it keeps the clearest."""
    size = _size_of(leads)
    least_height = _LEAST_HEIGHT * size
    crests = np.linalg.norm(leads - ndimage.gaussian_filter1d(leads, _CREST_MS, 0), axis=1)
    tops = signal.find_peaks(crests, least_height / 8)[0]
    tops = tops[(tops >= _REACH_MS) & (tops < len(leads) - _REACH_MS)]
    found: list[Spike] = []
    for before, after in product(_BEFORE_MS, _AFTER_MS) if len(tops) else []:
        times = tops[:, None] + np.arange(-before - _FLANK_MS, after + _FLANK_MS + 1)
        pieces = leads[times]
        excess = _over_bridge(times.shape[1]) @ pieces
        peaks = excess[:, _FLANK_MS + before]
        heights = np.linalg.norm(peaks, axis=1)
        directions = peaks / np.maximum(heights, 1e-12)[:, None]
        courses = np.einsum("ptl,pl->pt", excess, directions)
        steps, slopes = np.diff(courses), np.diff(pieces, axis=1)
        flanks = slopes[:, np.r_[:_FLANK_MS, -_FLANK_MS:0]]
        chords = slopes.mean(axis=1, keepdims=True)
        unrest = np.sqrt(((flanks - chords) ** 2).mean(axis=1).sum(axis=1)) + heights / 1000 + 1e-12
        contrasts = np.minimum(steps.max(axis=1), -steps.min(axis=1)) / unrest
        widths = (courses > heights[:, None] / 2).sum(axis=1)
        is_narrow = widths <= _WIDEST_MS
        is_top = 1.2 * heights > abs(courses).max(axis=1)
        chosen = is_narrow & is_top & (heights > least_height) & (contrasts > _LEAST_CONTRAST)
        fields = times, tops, directions, contrasts, heights / size, widths
        found += map(Spike, *(one[chosen] for one in fields))
    is_taken, apart = np.zeros(len(leads), bool), []
    for spike in sorted(found, key=lambda one: -one.contrast):
        if not is_taken[own := spike.times[_FLANK_MS:-_FLANK_MS]].any():
            is_taken[own] = True
            apart.append(replace(spike, is_leading=_leads_a_complex(leads, spike.times)))
    return apart
