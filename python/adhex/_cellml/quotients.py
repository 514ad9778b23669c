"""Quotients such as x / (exp(x) - 1). Near 0 / 0 their slopes are mostly rounding errors."""

import math
from typing import NamedTuple

import numpy as np

from .terms import (
    ONE,
    VOLTAGE,
    ZERO,
    Term,
    affine_slope,
    evaluated,
    make,
    ordered,
    rewritten,
    symbol,
    with_value,
)

# In mV. They avoid round numbers, where the models' special cases lie.
VOLTAGES = np.arange(-200, 200, 0.25) + math.pi / 25


class Root(NamedTuple):
    """A factor that is slope * (v - place) * exprel(growth * (v - place))."""

    place: float
    slope: float
    growth: float = 0.0


def _line(term: Term, unknown: Term) -> tuple[float, float] | None:
    """The numbers a and b of a + b * unknown."""
    slope = affine_slope(term, unknown) if term.symbols == unknown.symbols else None
    return (
        (with_value(term, unknown, 0).value, slope.value) if slope and slope is not ZERO else None
    )


def _root_of(factor: Term) -> Root | None:
    if factor.symbols != VOLTAGE.symbols:
        return None
    if line := _line(factor, VOLTAGE):
        return Root(-line[0] / line[1], line[1])
    power = next((term for term in ordered([factor]) if term.operation == "exp"), None)
    stand_in = symbol("the power")
    outer = _line(rewritten([factor], lambda t: stand_in if t is power else t)[0], stand_in)
    inner = _line(power.parts[0], VOLTAGE) if power else None
    if not (inner and outer and outer[0] * outer[1] < 0):
        return None
    place = (math.log(-outer[0] / outer[1]) - inner[0]) / inner[1]
    return Root(place, -outer[0] * inner[1], inner[1])


def _factors(term: Term, power: int = 1) -> list[tuple[Term, int]]:
    if term.operation not in ("*", "/"):
        return [(term, power)]
    first, second = term.parts
    return _factors(first, power) + _factors(second, power if term.operation == "*" else -power)


def _cancelled(product: Term) -> Term:
    """Without a root that its numerator and its denominator share."""
    factors = _factors(product)
    roots = {i: root for i, (factor, _) in enumerate(factors) if (root := _root_of(factor))}
    pairs = [
        (i, j)
        for i in roots
        for j in roots
        if factors[i][1] > factors[j][1] and abs(roots[i].place - roots[j].place) < 1e-9
    ]
    if not pairs:
        return product
    for i in pairs[0]:
        place, slope, growth = roots[i]
        factors[i] = make("exprel", (VOLTAGE - place) * growth) * slope, factors[i][1]
    above, below = (math.prod((f for f, p in factors if p == sign), start=ONE) for sign in (1, -1))
    return _cancelled(above / below)


def without_zero_by_zero(rates: list[Term]) -> tuple[list[Term], int]:
    """Also gives how many quotients were rewritten."""
    mended = set[Term]()

    def mend(term: Term) -> Term:
        new = _cancelled(term) if term.operation in ("*", "/") else term
        if new is not term:
            mended.add(new)
        return new

    return rewritten(rates, mend), len(mended)


def poles(roots: list[Term], parameters: dict[str, float]) -> list[float]:
    """Roughly the voltages at which a denominator that depends on no other state is 0."""
    symbols = {**parameters, VOLTAGE.name: VOLTAGES}
    quotients = [term for term in ordered(roots) if term.operation == "/"]
    below = {factor for term in quotients for factor, _ in _factors(term.parts[1])}
    below = {term for term in below if VOLTAGE.symbols <= term.symbols <= symbols.keys()}
    values = evaluated(below, symbols)
    signs = [np.sign(values[term]) for term in below]
    return sorted({round(v) for sign in signs for v in VOLTAGES[1:][sign[1:] * sign[:-1] < 0]})
