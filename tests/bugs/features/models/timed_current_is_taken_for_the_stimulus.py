"""A CellML cell has no stimulus of its own, and a pump current that rises with the time.

The manual refuses such a rate. The import takes the pump for the stimulus, and sets it to 0.
Right: the import is refused. The control's pump is constant, and must be kept.
"""

from cases.bridges.kit import CONTROL, RAMP, cable, cellml, end, imported, run, scratch, times

PUMP = "0.1" if CONTROL else "0.1 * (1 - exp(-engine.time / 0.01))"

with scratch():
    text = RAMP.replace("dot(V) = ", "dot(V) = -i_pump + ") + f"i_pump = {PUMP}\n    in [A/F]\n"
    if not imported(cellml(text)):
        assert not CONTROL
        end(4, "", "the import is refused")
    time = times(run(cable(0, 400, repolarisation=True)), "repolarisation_0")[50]
found = f"a cell repolarises at {time:.1f} ms"
end(4, "" if abs(time - 141.5) < 3 else f"the pump is dropped: {found} for 141.5", found)
