"""A pacemaker's spikes, once a recorder's filter has made them as wide as a small wave.

Such a spike has one course in all leads, is over within a few hundredths of a second, and is far
steeper than what lies on either side of it. A heart's narrow waves lie between steep slopes.
Here a sample is a millisecond.
"""

from dataclasses import dataclass, replace
from functools import cache
from itertools import product

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, signal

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
_CREST_MS = 3
_RINGING_MS = 40
_FINE = 4  # Samples of a filter's response in a ms.
_MOST_TAIL = 0.03  # Of the complex. Such a tail changes the beat by about a tenth.
_TAIL_CONTRAST = 4  # Of a step along a spike's direction, against that across it.
_RESTING_MS, _COMPLEX_MS = 40, (25, 130)  # Before its start, and after its end.


@dataclass(frozen=True, eq=False)
class Spike:
    times: NDArray[np.int64]
    """With both flanks."""
    top: int
    direction: Array
    """Its share in each lead, as a unit vector."""
    contrast: float
    """Its slopes, against the change of slope in its flanks."""
    is_large: bool
    width: int
    """At half its height."""
    is_leading: bool = False
    """Whether a complex begins just after it."""

    def remove(self, beat: Array, leads: Array, starts: NDArray[np.int64]) -> None:
        """From each of the beats that begin at `starts`, in place. The filter's ringing is
        subtracted, and the rest is bridged. Only the spike's direction changes, so most of a
        complex beneath it is kept."""
        over_bridge, response = _over_bridge(len(self.times)), self._response(beat)
        core = over_bridge @ response[_RINGING_MS:-_RINGING_MS]
        for start in starts + self.times[0] - _RINGING_MS:
            if 0 <= start <= len(leads) - len(response):
                piece = leads[start : start + len(response)]
                excess = over_bridge @ piece[_RINGING_MS:-_RINGING_MS] @ self.direction
                size = excess @ core / (core @ core)
                course = size * response + np.pad(excess - size * core, _RINGING_MS)
                piece -= np.outer(course, self.direction)

    def has_tail(self, beat: Array) -> bool:
        """Whether it leaves the leads shifted in its own direction, as a complex would not."""
        without = np.pad(beat, [(_RINGING_MS, _RINGING_MS), (0, 0)])
        self.remove(beat, without, np.array([_RINGING_MS]))
        times = self.times + _RINGING_MS
        after = without[times[-_FLANK_MS] : -_RINGING_MS] - without[times[:_FLANK_MS]].mean(axis=0)
        step = after[:_FLANK_MS].mean(axis=0)
        along = step @ self.direction
        across = np.linalg.norm(step - along * self.direction)
        size = np.linalg.norm(after, axis=1).max()
        return bool(abs(along) > max(_MOST_TAIL * size, _TAIL_CONTRAST * across))

    def _response(self, beat: Array) -> Array:
        """Of the low-pass filter that suits it best, over its times and the ringing round them."""
        length, responses = len(self.times), _responses()
        tops = _FINE * (_RINGING_MS + _FLANK_MS) + np.arange(_FINE * (length - 2 * _FLANK_MS))
        at = _FINE * np.arange(length + 2 * _RINGING_MS) - tops[:, None] + responses.shape[1] // 2
        smooth = np.linalg.qr(np.vander(np.linspace(-1, 1, length), 4))[0]
        cores = responses[:, at[:, _RINGING_MS:-_RINGING_MS]]
        cores -= cores @ smooth @ smooth.T
        matches = cores @ (beat[self.times] @ self.direction) / np.linalg.norm(cores, axis=2)
        best, top = np.unravel_index(matches.argmax(), matches.shape)
        return np.asarray(responses[best, at[top]])


@cache
def _responses() -> Array:
    """Those of Butterworth's filters, run one way or both, with their tops in the middle."""
    impulse = signal.unit_impulse(_FINE * 4 * (_RINGING_MS + _REACH_MS), "mid")
    responses = [
        run(signal.butter(order, hz, fs=_FINE * 1000, output="sos"), impulse)
        for order, hz in product((1, 2, 3, 4), np.geomspace(25, 250, 40))
        for run in (signal.sosfilt, signal.sosfiltfilt)
    ]
    return np.array([np.roll(one, len(one) // 2 - one.argmax()) for one in responses])


def _over_bridge(length: int) -> Array:
    """The matrix that takes a piece to its excess over a cubic through its flanks."""
    powers = np.vander(np.linspace(-1, 1, length), 4)
    flanks = np.r_[:_FLANK_MS, length - _FLANK_MS : length]
    excess = np.eye(length)
    excess[:, flanks] -= powers @ np.linalg.pinv(powers[flanks])
    excess[flanks] = 0
    return excess


def spikes_in(beat: Array, middle: int, earlier: list[Spike], is_paced: bool) -> list[Spike]:
    """Of a median beat, from which the `earlier` ones were removed. Refuses a large pulse that may
    be a spike or a wave, unless the beat is known to be paced."""
    has_many, pulses = beat.shape[1] >= _MANY_LEADS, _pulses_in(beat)
    least = _CLEAR_CONTRAST if has_many else _CLEAR_IN_FEW_LEADS

    def is_sure(pulse: Spike) -> bool:
        is_outside = abs(pulse.top - middle) > _OUTSIDE_MS
        is_too_narrow = pulse.width < _NARROWEST_WAVE_MS and (has_many or not pulse.is_large)
        is_no_wave = is_too_narrow or (has_many and pulse.contrast > _CONTRAST_OF_NO_WAVE)
        return pulse.contrast > least and (pulse.is_leading or is_outside or is_no_wave)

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
    if has_many and any(one.is_large and one.is_leading and one.has_tail(beat) for one in spikes):
        raise BadInputError(
            "a slow tail follows its pacemaker's spikes, and can't be told from the complex; "
            "record it with bipolar pacing, or with a lower output"
        )
    return spikes


def _leads_a_complex(beat: Array, times: NDArray[np.int64]) -> bool:
    """Whether the beat rests before those times, and has about its largest swing just after."""
    start, end = times[_FLANK_MS], times[-_FLANK_MS]
    swings = np.linalg.norm(beat - beat[times[:_FLANK_MS]].mean(axis=0), axis=1)
    earlier = swings[max(start - _RESTING_MS, 0) : start].max()
    following = swings[end + _COMPLEX_MS[0] : end + _COMPLEX_MS[1]].max(initial=0)
    return bool(following > max(0.5 * swings[end:].max(), 4 * earlier))


def _pulses_in(leads: Array) -> list[Spike]:
    """All that may be spikes. Of those that overlap, it keeps the clearest."""
    size = np.linalg.norm(leads - np.median(leads, axis=0), axis=1).max()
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
        fields = times, tops, directions, contrasts, heights > _LARGE_HEIGHT * size, widths
        found += map(Spike, *(one[chosen] for one in fields))
    is_taken, apart = np.zeros(len(leads), bool), []
    for spike in sorted(found, key=lambda one: -one.contrast):
        if not is_taken[own := spike.times[_FLANK_MS:-_FLANK_MS]].any():
            is_taken[own] = True
            apart.append(replace(spike, is_leading=_leads_a_complex(leads, spike.times)))
    return apart
