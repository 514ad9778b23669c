"""The epicardial cell of Bueno-Orovio, Cherry and Fenton (2008), with its voltage in mV, is
imported. Its gates' limits jump 0.5 mV above rest, and the import blends that over 10 mV.

So resting cells lose their excitability. Paced at 200 ms, a cable's front is far slower than the
file's, and the paced end repolarises several ms early.
Right: the front is within 4%, and that cell within 1 ms; or the import is refused.
The control moves that jump 7 mV above rest, beyond the blend's reach.
"""

from cases.bridges.kit import CONTROL, cable, cellml, end, imported, run, scratch, solved, times

CELL = """
[[model]]
membrane.V = -84
membrane.f = 1
membrane.w = 1
membrane.s = 0
[engine]
time = 0 in [ms] bind time
[membrane]
u = (V + 84) / 85.7
dot(V) = -85.7 * (fi + so + si)
    in [mV]
fi = if(u < 0.3, 0, -f * (u - 0.3) * (1.55 - u) / 0.11)
so = if(u < 0.13, u / if(u < THETA, 400, 6), 1 / tau_so)
si = if(u < 0.13, 0, -w * s / 1.8875)
tau_so = 30.0181 + (0.9957 - 30.0181) / (1 + exp(-2 * 2.0458 * (u - 0.65)))
tau_w = 60 + (15 - 60) / (1 + exp(-2 * 65 * (u - 0.03)))
dot(f) = if(u < 0.3, (if(u < THETA, 1, 0) - f) / if(u < THETA, 60, 1150), -f / 1.4506)
dot(w) = if(u < 0.13, (if(u < THETA, 1 - u / 0.07, 0.94) - w) / tau_w, -w / 200)
dot(s) = (1 / (1 + exp(-2 * 2.0994 * (u - 0.9087))) - s) / if(u < 0.13, 2.7342, 16)
"""
START, DURATION = 200, 510

with scratch():
    file = cellml(CELL.replace("THETA", "0.08" if CONTROL else "0.006"))
    if not imported(file):
        assert not CONTROL
        end(1, "", "the import is refused")
    result = run(cable(START, DURATION, repolarisation=True))
    up, down = solved(file, START, DURATION)
    took, true = times(result)[-1] - START, up[-1] - START
    early = down[0] - times(result, "repolarisation_0")[0]
found = f"the front takes {took:.2f} ms for {true:.2f}, and a cell repolarises {early:.2f} ms early"
end(1, "" if abs(took / true - 1) < 0.04 and abs(early) < 1 else found, found)
