"""The steps of an import, and what the user is told of each."""

import math
from dataclasses import replace
from itertools import chain
from pathlib import Path

from . import trial
from .branches import without_jumps
from .cell import Cell
from .header import header_of
from .quotients import poles, without_zero_by_zero
from .reading import CellFile
from .switches import Switch, branch_strides, sigmoid_strides, widened, without_overflows

# mV on either side of a jump. The widest is taken that keeps the cell's beat and its tissue.
REACHES = (5.0, 2.5, 1.0, 0.4)
LARGEST_SHIFT = 0.5  # ms
# What a wider switch may move: the resting voltage, in mV, and a front's time, as a share.
LARGEST_DRIFT, LARGEST_DELAY = 0.05, 0.002
BLENDS_DELAY = 0.005  # A jump that is left spoils gradients, so a blend may move a front more.
# Of a slope of the repolarisation. The aim is lower, since tissue meets a switch at other speeds.
LARGEST_ERROR, AIMED_ERROR = 0.01, 0.003
# How far the argument of a switch that is steep moves in a step, and that of one that was widened.
STEEP, WIDENED = 1.5, (0.5, 1.0)
MOST_HALVINGS = 2


def _listed(voltages: list[float]) -> str:
    return ", ".join(f"{voltage:g}" for voltage in voltages) + " mV"


def _smoothed(cell: Cell, notes: list[str]) -> tuple[Cell, trial.Beat]:
    published = trial.accurate_beat(cell)
    for reach in REACHES:
        rates, jumps = without_jumps(cell.rates, cell.initial | cell.defaults, reach)
        # A guard may have hidden a quotient.
        smooth = replace(cell, rates=without_zero_by_zero(rates, cell.defaults)[0])
        beat = trial.beat_of(smooth, published.dt) if jumps else published
        lasts_as_long = beat and abs(beat.duration - published.duration) < LARGEST_SHIFT
        if beat and lasts_as_long and not (jumps and _changes_tissue(cell, smooth, published.dt)):
            if jumps:
                notes.append(
                    f"rates that jump at {_listed(jumps)} were joined over {2 * reach:g} mV"
                )
            return smooth, beat
    notes.append(
        f"its jumps at {_listed(jumps)} were left, since they shape its beat or its fronts"
    )
    return cell, published


def _changes_tissue(cell: Cell, other: Cell, dt: float) -> bool:
    (rest, time), (new_rest, new_time) = (trial.rest_and_crossing(one, dt) for one in (cell, other))
    return abs(new_rest - rest) > LARGEST_DRIFT or not math.isclose(
        new_time, time, rel_tol=BLENDS_DELAY
    )


def _is_same_tissue(cell: Cell, other: Cell, dt: float) -> bool:
    """False too if they conduct no front, since nothing then shows their thresholds."""
    (rest, time), (new_rest, new_time) = (trial.rest_and_crossing(one, dt) for one in (cell, other))
    return abs(new_rest - rest) < LARGEST_DRIFT and abs(new_time / time - 1) < LARGEST_DELAY


def _branches(cell: Cell, beat: trial.Beat) -> dict[Switch, float]:
    return branch_strides(cell.rates, beat.path)


def _steepest_sigmoids(cell: Cell, beat: trial.Beat) -> dict[Switch, float]:
    moves = sigmoid_strides(cell.rates, beat.path)
    least = max(STEEP * trial.STEPS[0] / beat.dt, max(moves.values(), default=0) / 4)
    return {one: move for one, move in moves.items() if move > least}


def _wider(
    given: Cell, first: trial.Beat, cell: Cell, moves: dict[Switch, float]
) -> tuple[Cell, trial.Beat] | None:
    """With these switches as wide as keeps the given cell's first beat, its rest and its fronts."""
    for stride in WIDENED if moves else ():
        widths = {one: move * first.dt / trial.STEPS[0] / stride for one, move in moves.items()}
        wide = replace(cell, rates=widened(cell.rates, widths))
        new = trial.beat_of(wide, first.dt)
        lasts_as_long = new and abs(new.duration - first.duration) < LARGEST_SHIFT
        if new and lasts_as_long and _is_same_tissue(given, wide, first.dt):
            return wide, new
    return None


def _resolved_at_step(given: Cell, first: trial.Beat) -> tuple[Cell, trial.Beat, float]:
    """Widens switches if that brings its slopes to their secant. Also gives the error left."""
    cell, beat, error = given, first, trial.slope_error(given, first)
    tried: list[dict[Switch, float]] = []
    for find in 2 * [_steepest_sigmoids, _branches]:
        if error <= AIMED_ERROR or (moves := find(cell, beat)) in tried:
            continue
        tried.append(moves)
        wider = _wider(given, first, cell, moves)
        if wider and (left := trial.slope_error(*wider)) < 0.8 * error:
            (cell, beat), error = wider, left
    return cell, beat, error


def _resolved(given: Cell, first: trial.Beat) -> tuple[Cell, trial.Beat, float]:
    """The step is halved only if the slopes need it, and then come right."""
    shorter = [dt for dt in trial.STEPS if dt < first.dt][:MOST_HALVINGS]
    beats = (trial.beat_of(given, dt) for dt in shorter)
    longest = _resolved_at_step(given, first)
    options = chain([longest], (_resolved_at_step(given, beat) for beat in beats if beat))
    return next((option for option in options if option[-1] < LARGEST_ERROR), longest)


def _rough_gradients(cell: Cell, dt: float, error: float, notes: list[str]) -> str:
    """Those that a job must accept, as the engine's RoughGradients names them."""
    if error < LARGEST_ERROR:
        return "none"
    has_true_fronts = trial.front_error(cell, dt) < LARGEST_ERROR
    spared = ", but for those of activation times" if has_true_fronts else ""
    notes.append(
        f"in one cell, a slope of the repolarisation is {error:.0%} off its secant, "
        f"so its gradients raise `rough-gradient`{spared}"
    )
    return "late" if has_true_fronts else "all"


def convert(path: Path, name: str, parameters: list[str]) -> tuple[str, list[str]]:
    """Gives the header, and the notes."""
    file = CellFile(path)
    cell, notes = file.cell(parameters), file.notes()
    cell.rates, quotients = without_zero_by_zero(without_overflows(cell.rates), cell.defaults)
    if quotients:
        notes.append(f"quotients that reach 0 / 0 were given a series: {quotients}")
    given, beat = _smoothed(cell, notes)
    cell, beat, error = _resolved(given, beat)
    rates = zip(given.initial, given.rates, cell.rates, strict=True)
    if names := ", ".join(state for state, old, new in rates if new is not old):
        notes.append(f"steep switches in the rates of {names} were widened, to take several steps")
    gates = ", ".join(gate.name for gate in cell.gates())
    notes.append(f"gates that take Rush-Larsen steps: {gates or 'none'}")
    notes.append(f"constants that stay parameters: {', '.join(cell.defaults) or 'none'}")
    notes.append(
        f"with steps of {beat.dt:g} ms, a cell is 80% repolarised at {beat.duration:.1f} ms"
    )
    if left := poles(cell.rates, cell.defaults):
        notes.append(f"a denominator is still 0 near {_listed(left)}, where slopes may be wrong")
    if jumping := trial.jumping_states(cell, beat):
        notes.append(
            f"the rates of {', '.join(jumping)} still jump, which can bias a gradient; "
            "`adhex verify` measures that for a job"
        )
    rough = _rough_gradients(cell, beat.dt, error, notes)
    return header_of(cell, name, beat.dt, trial.stiffness(cell, beat), rough, notes), notes
