"""A CellML file sets a state's initial value to a constant, which is imported as a parameter. A job
that changes it starts as the file says, or the import is refused. The control also gives
`initial`."""

from cases.files.probe import Run, main, right_or_refused
from cases.public.kit import CELL, IS_CONTROL, imported, strip


def findings():
    cell = CELL.replace("WIDTH", "0.03").replace("membrane.V = -80", "membrane.V = membrane.E_rest")
    cell = cell.replace("x = (V + 80) / 100", "E_rest = -80\n    in [mV]\nx = (V - E_rest) / 100")
    code, report = imported(cell, "--parameter", "E_rest")
    if code != 0:
        yield code == 2 and "initial" in report["error"], report["error"]
        return
    job = strip(
        duration=20, receivers=[[4, 0, 0]], **({"initial": {"v": -90}} if IS_CONTROL else {})
    )
    job["model"]["e_rest"] = -90

    def first(run):
        return run["traces_0"][0, 0]

    yield right_or_refused("the first voltage", Run(job), first, -90, 1e-9, "initial")


main("initial_value_forgets_its_parameter", findings())
