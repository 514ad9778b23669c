"""A result's job.json is run again after its plug-in has been changed, with a new version, and
built again. It must give the same digest, or be refused with exit code 2. In the control the
plug-in stays."""

import tempfile

from cases.hints import cells
from cases.hints.kit import run_file, run_in, sound
from cases.models.own import CONTROL, install
from cases.numerics.jobs import finish

with tempfile.TemporaryDirectory() as root:
    assert not install(cells.source())
    first = sound(run_in(root, cells.FORWARD))
    if not CONTROL:
        assert not install(cells.source(version="2", factor="0.8"))
    again = run_file(first.out / "job.json", f"{root}/again")
if again.code == 2 and not CONTROL:
    finish(True, f"it is refused: {again.info['error']}")
ends = [result.arrays["activation_0"].max() for result in (first, sound(again))]
finish(
    again.info["digest"] == first.info["digest"],
    f"exit code 0 and the notes {again.info['notes']}; the map ends at {ends[1]:.4g} ms, and the "
    f"first at {ends[0]:.4g}",
)
