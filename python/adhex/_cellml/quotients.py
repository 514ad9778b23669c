"""Quotients such as x / (exp(x) - 1). Near 0 / 0 their slopes are mostly rounding errors."""

import math
from typing import NamedTuple

import numpy as np

from .terms import ONE, VOLTAGE, ZERO, Term, evaluated, line_in, make, ordered, rewritten

# In mV. They avoid round numbers, where the models' special cases lie.
VOLTAGES = np.arange(-200, 200, 0.25) + math.pi / 25


class Root(NamedTuple):
    """A factor that is slope * (v - place) * exprel(growth * (v - place))."""

    place: Term
    slope: Term
    growth: Term = ZERO


def _root_of(factor: Term, parameters: dict[str, float]) -> Root | None:
    if factor.symbols - parameters.keys() != VOLTAGE.symbols:
        return None
    if line := line_in(factor, VOLTAGE):
        return Root(line[0] * -1 / line[1], line[1])
    powers = (t for t in ordered([factor]) if t.operation == "exp" and VOLTAGE.name in t.symbols)
    if not (power := next(powers, None)):
        return None
    outer, inner = line_in(factor, power), line_in(power.parts[0], VOLTAGE)
    if not (inner and outer) or VOLTAGE.name in outer[0].symbols | outer[1].symbols:
        return None
    height = outer[0] * -1  # The place is NaN if the factor has no root.
    return Root((make("log", height / outer[1]) - inner[0]) / inner[1], height * inner[1], inner[1])


def _coincide(a: Term, b: Term, parameters: dict[str, float]) -> bool:
    """Also where a job gives the parameters other values."""
    tried = {
        name: np.array([value, (value or 1) * (1 + 1 / (i + math.pi))])
        for i, (name, value) in enumerate(parameters.items())
    }
    gap = a - b
    return bool(np.all(np.abs(evaluated([gap], tried)[gap]) < 1e-9))


def factors_of(term: Term, power: int = 1) -> list[tuple[Term, int]]:
    """Each with its power, which is -1 in a denominator."""
    if term.operation not in ("*", "/"):
        return [(term, power)]
    first, second = term.parts
    return factors_of(first, power) + factors_of(second, power if term.operation == "*" else -power)


def _cancelled(product: Term, parameters: dict[str, float]) -> Term:
    """Without a root that its numerator and its denominator share."""
    factors = factors_of(product)
    roots = {
        i: root for i, (factor, _) in enumerate(factors) if (root := _root_of(factor, parameters))
    }
    pairs = [
        (i, j)
        for i in roots
        for j in roots
        if factors[i][1] > factors[j][1] and _coincide(roots[i].place, roots[j].place, parameters)
    ]
    if not pairs:
        return product
    place = min((roots[i].place for i in pairs[0]), key=lambda term: len(term.symbols))
    for i in pairs[0]:
        _, slope, growth = roots[i]
        factors[i] = make("exprel", (VOLTAGE - place) * growth) * slope, factors[i][1]
    above, below = (math.prod((f for f, p in factors if p == sign), start=ONE) for sign in (1, -1))
    return _cancelled(above / below, parameters)


def without_zero_by_zero(rates: list[Term], parameters: dict[str, float]) -> tuple[list[Term], int]:
    """Also gives how many quotients were rewritten."""
    mended = set[Term]()

    def mend(term: Term) -> Term:
        new = _cancelled(term, parameters) if term.operation in ("*", "/") else term
        if new is not term:
            mended.add(new)
        return new

    return rewritten(rates, mend), len(mended)


def poles(roots: list[Term], parameters: dict[str, float]) -> list[float]:
    """Roughly the voltages at which a denominator that depends on no other state is 0."""
    symbols = {**parameters, VOLTAGE.name: VOLTAGES}
    quotients = [term for term in ordered(roots) if term.operation == "/"]
    below = {factor for term in quotients for factor, _ in factors_of(term.parts[1])}
    below = {term for term in below if VOLTAGE.symbols <= term.symbols <= symbols.keys()}
    values = evaluated(below, symbols)
    signs = [np.sign(values[term]) for term in below]
    return sorted({round(v) for sign in signs for v in VOLTAGES[1:][sign[1:] * sign[:-1] < 0]})
