"""Branches on the voltage. Where two formulas don't meet, a gradient misses the jump."""

import numpy as np

from .quotients import VOLTAGES, poles
from .terms import ONE, VOLTAGE, Term, evaluated, make, rewritten, with_value

WIDEST_GUARD = 0.5  # mV. A narrower branch only steps round a 0 / 0.
LEAST_JUMP = 1e-9  # As a share of the two sides.


def _holds(condition: Term, voltage: float) -> bool:
    return bool(evaluated([condition], {VOLTAGE.name: voltage})[condition])


def _edges(condition: Term) -> list[float]:
    """The voltages at which it changes, but for those of guards."""
    edges: list[float] = []
    holds = evaluated([condition], {VOLTAGE.name: VOLTAGES})[condition]
    for i in np.flatnonzero(holds[1:] != holds[:-1]):
        low, high = VOLTAGES[i : i + 2]
        for _ in range(60):
            middle = (low + high) / 2
            low, high = (middle, high) if _holds(condition, middle) == holds[i] else (low, middle)
        if edges and high - edges[-1] < WIDEST_GUARD:
            edges.pop()
        else:
            edges.append(float(high))
    return edges


def _half_way(edge: float, reach: float) -> Term:
    """1/2 at the edge, and falling smoothly to 0 within `reach` of it."""
    nearness = ONE - make("abs", VOLTAGE - edge) * (1 / reach)
    bump = nearness * nearness * (nearness * -0.25 + 0.75)
    return make("where", make("<", nearness, 0), 0, bump)


def without_jumps(
    rates: list[Term], typical: dict[str, float], reach: float
) -> tuple[list[Term], list[float]]:
    """Each side of a jump bends half way to the other. Neither is used outside its own range.

    `typical` has a value for each symbol. Also gives the voltages of the jumps.
    """
    jumps = set[float]()

    def mend(term: Term) -> Term:
        if term.operation != "where" or term.parts[0].symbols != VOLTAGE.symbols:
            return term
        condition, then, otherwise = term.parts
        edges = _edges(condition)
        if not edges:
            usual = then if _holds(condition, VOLTAGES[0]) else otherwise
            return term if poles([usual], {}) else usual
        for edge in edges:
            sides = [with_value(side, VOLTAGE, edge) for side in (then, otherwise)]
            a, b = map(evaluated(sides, typical).__getitem__, sides)
            if not np.isfinite(a - b) or (np.isclose(a, b, LEAST_JUMP, 0) and a != 0):
                continue
            # It must end before the next edge, or it would open that one.
            own_reach = min([reach, *(abs(edge - other) for other in edges if other != edge)])
            bridge = (sides[1] - sides[0]) * _half_way(edge, own_reach)
            then, otherwise = then + bridge, otherwise - bridge
            jumps.update([round(edge, 6)] if bridge.symbols else [])
        return make("where", condition, then, otherwise)

    return rewritten(rates, mend), sorted(jumps)
