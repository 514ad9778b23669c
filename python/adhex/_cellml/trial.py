"""One action potential of one cell. It shows which step the model needs, and what still jumps."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np

from .._errors import BadInputError
from .cell import Cell
from .terms import Term, evaluated, ordered

STEPS = [0.02 / 2**halvings for halvings in range(6)]  # ms
PULSE = 2.0  # ms. At its first strength it would take a cell with no currents to
EXCITED = -20.0  # mV
LATEST_RISE = 10.0  # ms, after which a stronger pulse is tried.
STRONGEST = 30.0
LONGEST = 1500.0  # ms
AGREEMENT = 0.4  # ms, between the durations at a step and at half of it.
WAIT = 200.0  # ms, for which a cable rests before it is paced.
CABLE, PACED = 24, 8  # Cells.
COUPLING = 4.0  # 1/ms, as in ordinary tissue at a spacing of 0.16 mm.
SLOWEST = 60.0  # ms, in which a front must cross the cable.

PYTHON = {
    "pow": "power({}, {})",
    "not": "not {}",
    "where": "{1} if {0} else {2}",
    "/": "{0} / {1} if {1} else nan",
    "exp": "inf if {0} > 709 else exp({0})",
    "exprel": "inf if {0} > 709 else expm1({0}) / {0} if {0} else 1.0",
    "log": "log({0}) if {0} > 0 else nan",
    "sqrt": "sqrt({0}) if {0} >= 0 else nan",
    "abs": "abs({})",
} | {sign: f"{{}} {sign} {{}}" for sign in ("+", "-", "*", "<", "and")}


def _power(base: float, exponent: float) -> float:
    try:
        return math.pow(base, exponent)
    except (ValueError, OverflowError):
        return math.nan


def _compiled_step(cell: Cell, dt: float) -> Callable[[list[float]], list[float]]:
    """As straight Python, which is far quicker than walking the terms.

    No text of the file gets into it, only numbers.
    """
    steps = cell.next_states()
    places = {name: f"state[{i}]" for i, name in enumerate(cell.initial)}
    places |= {name: repr(value) for name, value in {**cell.defaults, "dt": dt}.items()}
    lines = ["def step(state):"]
    for term in ordered(steps):
        parts = [f"t{part.age}" for part in term.parts]
        leaf = places.get(term.name, repr(term.value))
        lines.append(f" t{term.age} = {PYTHON[term.operation].format(*parts) if parts else leaf}")
    lines.append(f" return [{', '.join(f't{term.age}' for term in steps)}]")
    scope: dict[str, Any] = {**vars(math), "power": _power}
    exec("\n".join(lines), scope)
    step: Callable[[list[float]], list[float]] = scope["step"]
    return step


@dataclass
class Beat:
    dt: float
    duration: float  # Until the voltage is 80% of the way back, which may be never.
    path: dict[str, Any]  # Each symbol's values on the way, every STEPS[0] ms.
    level: float = math.nan  # The voltage that ends it.


def _smooth_step(x: float) -> float:
    x = min(max(x, 0.0), 1.0)
    return x - math.sin(math.tau * x) / math.tau


def _charge(time: float) -> float:
    """The share of the pulse that has flowed. It is smooth, so it may begin between two steps."""
    return _smooth_step(time / PULSE)


def beat_of(
    cell: Cell, dt: float, start: float = 0, end: float | None = None, strength: float = 1
) -> Beat | None:
    """None if the step is unstable. `end` is a voltage that ends it in place of the usual one."""
    step, state = _compiled_step(cell, dt), list(cell.initial.values())
    rest = min(state[0], -60.0)  # A pacemaker may start anywhere in its cycle.
    path, peak, stride = [state], state[0], round(STEPS[0] / dt)
    for n in range(round(LONGEST / dt)):
        before, state = state[0], step(state)
        if not (math.isfinite(sum(state)) and abs(state[0]) < 200):
            return None
        time = n * dt - start
        state[0] += strength * (EXCITED - cell.initial["v"]) * (_charge(time + dt) - _charge(time))
        peak = max(peak, state[0])
        if time > LATEST_RISE and peak <= EXCITED - 10:
            if strength > STRONGEST:
                raise BadInputError(f"no stimulus excites it: its voltage peaks at {peak:.0f} mV")
            return beat_of(cell, dt, start, end, 1.5 * strength)
        if n % stride == 0:
            path.append(state)
        level = rest + 0.2 * (peak - rest) if end is None else end
        if peak > EXCITED - 10 and state[0] < level <= before:
            values = dict(zip(cell.initial, np.transpose(path), strict=True))
            duration = dt * (n + (before - level) / (before - state[0]))
            return Beat(dt, duration, values | cell.defaults, level)
    return Beat(dt, math.inf, {})


def accurate_beat(cell: Cell) -> Beat:
    """At the longest step that half of it agrees with."""
    longer = None
    for dt in STEPS:
        beat = beat_of(cell, dt)
        if beat and math.isinf(beat.duration):
            raise BadInputError(f"an excited cell does not repolarise within {LONGEST:g} ms")
        if longer and beat and abs(longer.duration - beat.duration) < AGREEMENT:
            return longer
        longer = beat
    raise BadInputError(
        f"it is too stiff: explicit steps of {STEPS[-2]:g} ms don't follow its action potential"
    )


def rest_and_crossing(cell: Cell, dt: float, coupling: float = COUPLING) -> tuple[float, float]:
    """The voltage of unpaced tissue, and the time that a front then takes along a short cable.

    That is a mean over the last cell's rise, so it has no kinks of its own. It is infinite if no
    front arrives.
    """
    step, state = _compiled_step(cell, dt), list(cell.initial.values())
    for _ in range(round(WAIT / dt)):
        state = step(state)
    rest, cable, time = state[0], [state] * CABLE, 0.0
    for n in range(round(SLOWEST / dt)):
        before = [one[0] for one in (cable[0], *cable, cable[-1])]
        cable = [step(one) for one in cable]
        pulse = (EXCITED - rest) * (_charge((n + 1) * dt) - _charge(n * dt))
        for i, one in enumerate(cable):
            one[0] += dt * coupling * (before[i] - 2 * before[i + 1] + before[i + 2])
            one[0] += pulse * (i < PACED)
        if not math.isfinite(cable[-1][0]):
            break
        time += dt * _smooth_step((EXCITED - before[-1]) / (EXCITED - rest))
        if before[-1] < EXCITED <= cable[-1][0]:
            return rest, time
    return rest, math.inf


def front_error(cell: Cell, dt: float) -> float:
    """By what share that time's slope by the coupling is off its secant over 1%."""

    def slope(coupling: float, step: float) -> float:
        above, below = (rest_and_crossing(cell, dt, coupling * (1 + h))[1] for h in (step, -step))
        return (above - below) / step

    pairs = [(slope(one, 1e-6), slope(one, 0.01)) for one in (COUPLING, 0.9 * COUPLING)]
    return _worst([(narrow - wide) / wide if wide else math.inf for narrow, wide in pairs])


def slope_error(cell: Cell, beat: Beat) -> float:
    """By what share the repolarisation's slope by the stimulus's start is off its wide secant.

    That secant spans a whole step, and is 1 unless the cell drifts from its initial state. Within
    the step, the slope also follows each rate that the steps don't resolve. In tissue, every
    gradient has this factor.
    """
    nudge = 1e-3

    @cache
    def end(start: float) -> float:  # Both are in steps.
        later = beat_of(cell, beat.dt, start * beat.dt, beat.level)
        return later.duration / beat.dt if later else math.inf

    def error(start: float) -> float:
        secant = end(1) - end(0) + (start - 0.5) * (end(2) - 2 * end(1) + end(0))
        return ((end(start + nudge) - end(start)) / nudge - secant) / max(abs(secant), 1)

    return _worst([error(start) for start in (0, 0.3, 0.6)])


def _worst(errors: list[float]) -> float:
    return max(math.inf if math.isnan(error) else abs(error) for error in errors)


def stiffness(cell: Cell, beat: Beat) -> float:
    """How fast the voltage decays by itself at most, in 1/ms."""
    rate, nudge = cell.rates[0], 1e-4
    here, above = (evaluated([rate], beat.path | {"v": beat.path["v"] + d}) for d in (0, nudge))
    return float(np.nanmax((here[rate] - above[rate]) / nudge, initial=0))


def jumping_states(cell: Cell, beat: Beat) -> list[str]:
    """Those whose rate has a branch that the beat takes while the two sides are apart."""
    values = evaluated(cell.rates, beat.path)

    def jumps(branch: Term) -> bool:
        condition, then, otherwise = branch.parts
        holds = np.broadcast_to(values[condition], beat.path["v"].shape)
        before = np.flatnonzero(holds[1:] != holds[:-1])
        if not before.size:
            return False
        share = np.full(before.size, 0.5)  # Of the way through each step in which it changes.
        for halving in range(2, 32):
            place = {
                name: (1 - share) * beat.path[name][before] + share * beat.path[name][before + 1]
                for name in cell.initial
            }
            there = evaluated(branch.parts, beat.path | place)
            share += np.where(there[condition] == holds[before], 1, -1) / 2**halving
        gap = np.abs(there[then] - there[otherwise])
        return bool(np.any(gap > 1e-4 * np.abs(values[branch]).max()))

    return [
        name
        for name, rate in zip(cell.initial, cell.rates, strict=True)
        if any(term.operation == "where" and jumps(term) for term in ordered([rate]))
    ]
