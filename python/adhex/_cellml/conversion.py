"""The steps of an import, and what the user is told of each."""

from dataclasses import replace
from pathlib import Path

from . import trial
from .branches import without_jumps
from .cell import Cell
from .header import header_of
from .quotients import poles, without_zero_by_zero
from .reading import CellFile

# mV on either side of a jump. The widest is taken that keeps the action potential's length.
REACHES = (5.0, 2.5, 1.0)
LARGEST_SHIFT = 0.5  # ms


def _listed(voltages: list[float]) -> str:
    return ", ".join(f"{voltage:g}" for voltage in voltages) + " mV"


def _smoothed(cell: Cell, notes: list[str]) -> tuple[Cell, trial.Beat]:
    published = trial.accurate_beat(cell)
    for reach in REACHES:
        rates, jumps = without_jumps(cell.rates, cell.initial | cell.defaults, reach)
        # A guard may have hidden a quotient.
        smooth = replace(cell, rates=without_zero_by_zero(rates)[0])
        beat = trial.beat_of(smooth, published.dt) if jumps else published
        if beat and abs(beat.duration - published.duration) < LARGEST_SHIFT:
            if jumps:
                notes.append(
                    f"rates that jump at {_listed(jumps)} were joined over {2 * reach:g} mV"
                )
            return smooth, beat
    notes.append(f"its jumps at {_listed(jumps)} were left, since they shape its action potential")
    return cell, published


def convert(path: Path, name: str, parameters: list[str]) -> tuple[str, list[str]]:
    """Gives the header, and the notes."""
    file = CellFile(path)
    cell, notes = file.cell(parameters), file.notes()
    cell.rates, quotients = without_zero_by_zero(cell.rates)
    if quotients:
        notes.append(f"quotients that reach 0 / 0 were given a series: {quotients}")
    cell, beat = _smoothed(cell, notes)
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
    return header_of(cell, name, beat.dt, trial.stiffness(cell, beat), notes), notes
