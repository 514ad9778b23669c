"""Parts a median beat into a pacemaker's spikes and the heart's signal. A sample is a millisecond.

A spike is an impulse with an exponential tail, behind a low-pass that all spikes share, and it has
one course in all leads. The heart's signal is taken for a Gaussian process that is as low and as
smooth at each time as the last guess of it. So the spikes are fitted mostly where the heart rests,
and the fit knows how well the record fixes them. The figures are in journal/median-beats.md.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np
from scipy import fft, linalg, ndimage, optimize, signal

from ._result import Array

_BEFORE_MS, _AFTER_MS = 80, 170  # The first and the last spike.
_ROUNDS, _KEPT_FORMS = 3, 4
_CUTOFFS_HZ = (22, 600)
_BLURS = (0, 0.5, 4)  # Variances in ms squared, from sampling and from the beats' jitter.
_HZ_TIMES_WIDTH = 450  # Of a low-pass and its response.
_RATIOS = np.linspace(0, 24, 4800)  # Of a frequency to the cutoff.
# A spike's shift in ms, the share of its charge that its tail gives back, and log(the tail's ms).
_LEAST, _USUAL, _MOST = [-8, -3, np.log(3)], [0, 0, np.log(16)], [8, 3, np.log(100)]
_SPREADS = [8, 0.7, 0.9]
_MISMATCH = 0.04  # Of a spike, with the nearest form of filter.
_SHARP_MS, _SHARP_MISMATCH = 6, 0.3  # The samples of a narrower spike miss its shape.
_COMPLEX_MS = 150
_GUESS_MS = 25  # Of a running median, which rids the first guess of ringing.
_HIDDEN_SHARE = 0.4  # Of a tail.
_NEAR_MS = 30  # Round a pulse whose bends are compared with a spike's.
_SCALE = 30  # Of those bends, against the deviations of a spike's numbers.


def without_spikes(beat: Array, guess: Array, tops: list[int], width: int) -> tuple[Array, float]:
    """The heart's signal, from a rough guess of it, and the share of its complex in doubt."""
    part = slice(max(min(tops) - _BEFORE_MS, 0), max(tops) + _AFTER_MS)
    rest = np.median(guess[part][: _BEFORE_MS // 2], axis=0)
    beat, heart = beat - rest, ndimage.median_filter(guess - rest, (_GUESS_MS, 1))
    rows, fits = beat[part], _first_fits(np.subtract(tops, part.start), width)
    noise = float(np.median(np.linalg.norm(np.diff(rows, 2, axis=0), axis=1)))
    spikes = rows - heart[part]
    for _ in range(_ROUNDS):
        size = np.linalg.norm(heart, axis=1).max()
        own, odd = _of_heart(heart[part], size, noise), _of_mismatch(spikes, width)
        weights = _Weights.of(own + odd, heart[part])
        fits = sorted((fit.refined(rows, weights) for fit in fits), key=lambda fit: fit.cost)
        best, fits = fits[0], fits[:_KEPT_FORMS]
        shares = best.shares(rows, weights)
        spikes = best.courses(len(rows)) @ shares
        smoothing = np.eye(len(rows)) - odd @ weights.times.T @ weights.times
        heart = beat.copy()
        heart[part.start :] -= best.courses(len(beat) - part.start) @ shares
        heart[part] = smoothing @ heart[part]
    variance = np.sum((smoothing @ best.doubts(rows, weights)) ** 2) + np.trace(smoothing @ odd)
    # The guess of the heart may have taken up part of a tail that lies under it, unnoticed.
    tails = ndimage.median_filter(spikes, (2 * width + 5, 1))
    hidden = tails * (_envelope(heart[part], 4) / size)[:, None]
    doubt = np.sqrt(variance + _HIDDEN_SHARE**2 * np.sum(hidden**2))
    return heart + rest, doubt / np.sqrt(np.sort((heart**2).sum(axis=1))[-_COMPLEX_MS:].sum())


def unlikeness(beat: Array, top: int, width: int) -> float:
    """The share of the beat's bends round that time which no spike there explains."""
    rows = beat[max(top - _NEAR_MS, 0) : top + _NEAR_MS]
    smoothing = ndimage.gaussian_filter1d(np.eye(len(rows)), max(width / 8, 0.7), 0)
    bending = np.diff(smoothing, 2, axis=0)[4:-4]
    weights = _Weights(_SCALE * bending / np.linalg.norm(bending @ rows), np.eye(rows.shape[1]))
    fits = _first_fits(np.array([min(top, _NEAR_MS)]), width)
    return 2 * min(fit.refined(rows, weights).cost for fit in fits) / _SCALE**2


def _first_fits(times: Array, width: int) -> list["_Fit"]:
    cutoff = np.clip(_HZ_TIMES_WIDTH / width, 25, 400)
    return [
        _Fit(form, times, np.r_[np.log(cutoff), _BLURS[1], _USUAL * len(times)])
        for form in _forms()
    ]


@cache
def _forms() -> list[Array]:
    """The gains of recorders' low-passes at _RATIOS. Their responses have their tops at 0."""

    def causal(polynomials: tuple[Array, Array]) -> Array:
        times, response = signal.impulse(polynomials, T=np.linspace(0, 6, 61))
        advance = np.exp(1j * times[response.argmax()] * _RATIOS)
        return np.asarray(signal.freqs(*polynomials, _RATIOS)[1] * advance)

    butterworth = [causal(signal.butter(order, 1, analog=True)) for order in (1, 2, 3, 4)]
    bessel = [causal(signal.bessel(order, 1, analog=True, norm="mag")) for order in (2, 4)]
    taps = [signal.firwin(100 * lobes + 1, 1, fs=100) for lobes in (2, 4)]
    sincs = [abs(signal.freqz(one, worN=_RATIOS, fs=100)[1]) for one in taps]
    return [*butterworth, *bessel, *(abs(one) ** 2 for one in butterworth), *sincs]


def _envelope(rows: Array, ms: float) -> Array:
    return np.asarray(np.sqrt(ndimage.gaussian_filter1d((rows**2).sum(axis=1), ms)))


def _of_heart(heart: Array, size: float, noise: float) -> Array:
    """The covariance in time of a signal like that, with noise, and on any level."""
    bends = _envelope(ndimage.gaussian_filter1d(heart, 2, 0, order=2, truncate=6), 4)[1:-1]
    bending = np.diff(np.eye(len(heart)), 2, axis=0) / (3 * bends + 1e-5 * size)[:, None]
    heights = 6 * _envelope(heart, 4) + 0.12 * size
    own = linalg.inv(bending.T @ bending + np.diag(heights**-2.0))
    return np.asarray(own + max(noise, 0.003 * size) ** 2 * np.eye(len(own)) + (0.3 * size) ** 2)


def _of_mismatch(spikes: Array, width: int) -> Array:
    """The covariance in time of what such spikes have beyond their model."""
    sizes = _MISMATCH * _envelope(spikes - ndimage.gaussian_filter1d(spikes, width, 0), width)
    if width < _SHARP_MS:
        sizes += _SHARP_MISMATCH * _envelope(np.diff(spikes, 2, 0, prepend=0, append=0), 1.5)
    alike = linalg.toeplitz(np.exp(-2 * np.arange(len(spikes)) / width))
    return np.asarray(np.outer(sizes, sizes) * alike)


@dataclass(frozen=True)
class _Weights:
    """`times @ rows @ leads` is white, if the rows are the heart's."""

    times: Array
    leads: Array

    @classmethod
    def of(cls, covariance: Array, heart: Array) -> "_Weights":
        times = linalg.inv(linalg.cholesky(covariance, lower=True))
        across = (times @ heart).T @ (times @ heart)
        across = across / np.trace(across) + 0.1 * np.eye(len(across)) / len(across)
        return cls(times, linalg.cholesky(linalg.inv(across), lower=True))


@dataclass(frozen=True)
class _Fit:
    form: Array
    times: Array
    numbers: Array
    """The cutoff's logarithm, the blur, and then three for each spike."""
    cost: float = np.inf
    slopes: Array | None = None
    """Of the weighted residuals, by the numbers."""

    def courses(self, length: int) -> Array:
        """A column for each spike."""
        shifts, charges, durations = self.numbers[2:].reshape(-1, 3).T[:, :, None]
        cycles = fft.rfftfreq(period := 2 * fft.next_fast_len(length // 2 + 250, real=True))
        gains = np.interp(1000 * cycles / np.exp(self.numbers[0]), _RATIOS, self.form)
        turns = 2j * np.pi * cycles
        sampled = gains * np.cos(np.pi * cycles) * np.exp(self.numbers[1] * turns**2 / 2)
        pulses = sampled * np.exp(-turns * (self.times[:, None] + shifts))
        spectra = pulses * (1 - charges / (1 + turns * np.exp(durations)))
        return np.asarray(fft.irfft(spectra, period)[:, :length].T)

    def at(self, numbers: Array) -> "_Fit":
        return _Fit(self.form, self.times, numbers)

    def shares(self, rows: Array, weights: _Weights) -> Array:
        """Of each spike in each lead."""
        basis = weights.times @ self.courses(len(rows))
        return np.asarray(np.linalg.lstsq(basis, weights.times @ rows)[0])

    def refined(self, rows: Array, weights: _Weights) -> "_Fit":
        count, white = len(self.times), weights.times @ rows @ weights.leads

        def residuals(numbers: Array) -> Array:
            basis = np.linalg.qr(weights.times @ self.at(numbers).courses(len(rows)))[0]
            unusual = (numbers[2:] - _USUAL * count) / (_SPREADS * count)
            return np.append(white - basis @ (basis.T @ white), unusual)

        lowest, highest = np.log(_CUTOFFS_HZ)
        bounds = [lowest, _BLURS[0], *_LEAST * count], [highest, _BLURS[2], *_MOST * count]
        fit = optimize.least_squares(residuals, self.numbers, bounds=bounds, ftol=1e-3, max_nfev=15)
        return _Fit(self.form, self.times, fit.x, fit.cost, fit.jac)

    def doubts(self, rows: Array, weights: _Weights) -> Array:
        """How the spikes change by one deviation of the numbers along each of their axes."""
        assert self.slopes is not None
        precision = self.slopes.T @ self.slopes + np.eye(len(self.numbers)) / 4
        axes = linalg.cholesky(linalg.inv(precision), lower=True).T
        fits = [self, *(self.at(self.numbers + axis / 10) for axis in axes)]
        spikes = np.array([fit.courses(len(rows)) @ fit.shares(rows, weights) for fit in fits])
        return np.asarray(10 * (spikes[1:] - spikes[0]))
