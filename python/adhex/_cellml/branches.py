"""Branches on the voltage. Where two formulas don't meet, a gradient misses the jump."""

import numpy as np

from .quotients import VOLTAGES, poles
from .terms import ONE, VOLTAGE, ZERO, Term, evaluated, make, rewritten, with_value

WIDEST_GUARD = 0.5  # mV. A narrower branch only steps round a 0 / 0.
LEAST_JUMP = 1e-9  # As a share of the two sides.
NUDGE = 1e-3  # mV, for their slopes.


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


def _is_on_voltage(term: Term) -> bool:
    return term.operation == "where" and term.parts[0].symbols == VOLTAGE.symbols


def _without_idle_edges(term: Term, decided: Term | None = None) -> Term:
    """A piece's condition may repeat an edge of the pieces before it, where it is never taken.
    Where those have `decided`, it may as well hold or not."""
    if not _is_on_voltage(term):
        return term
    condition, then, otherwise = term.parts

    def either(other: Term) -> Term:
        if decided is None:
            return other
        return make("not", make("and", make("not", decided), make("not", other)))

    if decided is not None:
        alike = condition, either(condition), make("and", make("not", decided), condition)
        condition = min(alike, key=lambda one: len(_edges(one)))
    then = _without_idle_edges(then, either(make("not", condition)))
    return make("where", condition, then, _without_idle_edges(otherwise, either(condition)))


def _bridge(gap: Term, slope: Term, edge: float, reach: float) -> Term:
    """It has half of that gap and slope at the edge, and falls smoothly to 0 within `reach`."""
    nearness = ONE - make("abs", VOLTAGE - edge) * (1 / reach)
    bump = nearness * nearness * (nearness * -0.25 + 0.75)
    return (gap + slope * (VOLTAGE - edge)) * make("where", make("<", nearness, 0), 0, bump)


def without_jumps(
    rates: list[Term], typical: dict[str, float], reach: float
) -> tuple[list[Term], list[float]]:
    """Each side of a jump bends half way to the other, in its value and in its slope.

    `typical` has a value for each symbol. Also gives the voltages of the jumps.
    """
    jumps = set[float]()

    def mend(term: Term) -> Term:
        if not _is_on_voltage(term):
            return term
        condition, then, otherwise = term.parts
        edges = _edges(condition)
        if not edges:
            usual = then if _holds(condition, VOLTAGES[0]) else otherwise
            return term if poles([usual], typical) else usual
        for edge in edges:
            sides = [with_value(side, VOLTAGE, edge) for side in (then, otherwise)]
            a, b = map(evaluated(sides, typical).__getitem__, sides)
            if not np.isfinite(a - b) or (np.isclose(a, b, LEAST_JUMP, 0) and a != 0):
                continue
            # It must end before the next edge, or it would open that one.
            own_reach = min([reach, *(abs(edge - other) for other in edges if other != edge)])
            ends = [with_value(otherwise - then, VOLTAGE, edge + way) for way in (NUDGE, -NUDGE)]
            slope = (ends[0] - ends[1]) * (0.5 / NUDGE)
            slope = slope if np.isfinite(evaluated([slope], typical)[slope]) else ZERO
            bridge = _bridge(sides[1] - sides[0], slope, edge, own_reach)
            then, otherwise = then + bridge, otherwise - bridge
            jumps.update([round(edge, 6)] if bridge.symbols else [])
        return make("where", condition, then, otherwise)

    return rewritten(rewritten(rates, _without_idle_edges), mend), sorted(jumps)
