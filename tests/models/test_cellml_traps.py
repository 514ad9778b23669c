"""What the converter makes of steep switches, of parameters, and of unusual cells."""

import numpy as np
import pytest
from adhex import BadInputError
from adhex._cellml.conversion import convert
from adhex._cellml.quotients import without_zero_by_zero
from adhex._cellml.reading import CellFile
from adhex._cellml.switches import sigmoid_strides
from adhex._cellml.terms import ONE, VOLTAGE, evaluated, make, symbol
from harness import adhex, adhex_json
from model_jobs import write
from test_cellml import saved

# Its inward current opens the gate u by a switch, as in atrial cells.
CELL = """
[[model]]
membrane.V = -80
membrane.h = 1
membrane.u = 0

[engine]
time = 0 in [ms] bind time

[membrane]
dot(V) = 100 * (inward - x / 6 * (1 + 2 * u))
    in [mV]
x = (V + 80) / 100
g_in = 3.3
inward = g_in * h * x * x * (1 - x)
up = 1 / (1 + exp(-(V + 65) / 2))
dot(h) = (1 - up) * (1 - h) / 60 - up * h / 40
release = 1 / (1 + exp(-(inward - 0.3) / 0.03))
dot(u) = release * (1 - u) / 8 - u / 200
"""
JUMPING = CELL.replace("release * (1 - u)", "if(inward > 0.3, 1, 0) * (1 - u)")
# As in Faber and Rudy's cell, a timer skips its window on the way up. If blended, it would not.
TIMED = CELL.replace("membrane.u = 0", "membrane.u = 0\nmembrane.timer = 0").replace(
    "dot(u) = release * (1 - u) / 8",
    "dot(timer) = if(inward > 0.3, 500 * (1 - timer), 0) - timer / 5\n"
    "dot(u) = if(timer > 0.18 and timer < 0.2, 100 * (1 - u), 0)",
)
# Two switches that stay closed. Their exponentials overflow.
CLOSED = " + 1 / (1 + exp(500 * (2 - u))) + 1 - exp(700 * (2 - u)) / (1 + exp(700 * (2 - u)))"
# Its fast current opens by a switch of the voltage.
FAST_CELL = """
[[model]]
membrane.V = -85
membrane.h = 1
membrane.n = 0

[engine]
time = 0 in [ms] bind time

[membrane]
dot(V) = 3 * m * h * (30 - V) - (0.002 + 0.05 * n^2) * (V + 85)
    in [mV]
m = 1 / (1 + exp(-(V + 40) / 0.5))
rest = 1 / (1 + exp((V + 75) / 2))
dot(h) = rest * (1 - h) / 20 - (1 - rest) * h / 3
dot(n) = (1 - rest - n) / 200
"""


def notes_on(folder, text, *parameters):
    return "\n".join(convert(saved(folder, text), "toy", list(parameters))[1])


def imported(folder, monkeypatch, text):
    notes = adhex_json("models", "import", saved(folder, text), "--out", folder / "models")["notes"]
    monkeypatch.setenv("ADHEX_MODELS", str(folder / "models"))
    return notes


def strip(sigma_l=0.2, **beat):
    pace = {"lo": [0, 0, 0], "hi": [1.5, 1, 0], "duration": 1, "amplitude": 60}
    return {
        "kind": "gradient",
        "grid": {"shape": [32, 2, 1], "spacing": 0.15},
        "time": {"duration": 100},
        "model": {"name": "toy"},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.1},
        "beat": [{"stimulus": [pace], **beat}],
    }


@pytest.mark.parametrize(
    "cell",
    [CELL.replace("0.03", "0.001").replace("u / 200", "u / 200" + CLOSED), JUMPING],
    ids=["sigmoids", "branch"],
)
def test_steep_and_closed_switches_leave_gradients_near_their_secants(cell, tmp_path, monkeypatch):
    notes = imported(tmp_path, monkeypatch, cell)

    def run(sigma_l):
        job = strip(sigma_l, repolarisation_cotangent=1)
        out = tmp_path / str(sigma_l)
        loss = adhex_json("run", write(tmp_path, "job", job), "--out", out, "--threads=1")["loss"]
        return loss, np.load(out / "grad_sigma_l.npy").sum()

    for sigma in 0.19, 0.2:
        secant = (run(1.01 * sigma)[0] - run(0.99 * sigma)[0]) / (0.02 * sigma)
        assert run(sigma)[1] == pytest.approx(secant, rel=0.01)
    assert any("steep switches in the rates of u were widened" in note for note in notes)


def test_a_switch_that_takes_several_steps_stays_as_it_is(tmp_path):
    notes = notes_on(tmp_path, CELL)
    assert "steps of 0.02 ms" in notes
    assert "widened" not in notes
    assert "secant" not in notes


def test_a_switch_that_sets_the_speed_of_fronts_stays_as_it_is(tmp_path):
    assert "widened" not in notes_on(tmp_path, FAST_CELL)


def test_a_switch_between_two_powers_is_widened(tmp_path):
    below = "(exp((V - 60) / 90) + exp(-(V + 30) / 0.02))"
    notes = notes_on(tmp_path, CELL.replace("(1 + exp(-(inward - 0.3) / 0.03))", below))
    assert "rates of u were widened" in notes
    assert "secant" not in notes


def test_a_denominator_that_may_reach_0_is_no_switch():
    power, path = make("exp", VOLTAGE), {"v": np.linspace(-80, 20, 30), "k": 1.0}
    assert not sigmoid_strides([ONE / (power - 1), ONE / (power + symbol("k"))], path)


def test_a_slope_that_stays_off_its_secant_is_told_and_doubted(tmp_path, monkeypatch):
    assert "off its secant" in imported(tmp_path, monkeypatch, TIMED)[-1]
    monkeypatch.delenv("ADHEX_ACCEPT", raising=False)
    late = strip(repolarisation_cotangent=1)
    for job in late, strip(final_cotangent={"v": 1}), strip(cotangent=1, initial={"h": 0.9}):
        assert "rough-gradient" in adhex("check", write(tmp_path, "job", job), code=2).stderr
    forward = strip(repolarisation=True) | {"kind": "forward"}
    for job in (
        forward,
        strip(cotangent=1, repolarisation=True),
        late | {"accept": "rough-gradient"},
    ):
        adhex("check", write(tmp_path, "job", job))


def test_a_constant_that_sets_an_initial_value_is_no_parameter(tmp_path):
    file = CellFile(saved(tmp_path, CELL.replace("membrane.h = 1", "membrane.h = membrane.g_in")))
    assert file.cell([]).defaults == {}
    with pytest.raises(BadInputError, match=r"g_in sets the initial value of membrane\.h"):
        file.cell(["g_in"])


def test_a_voltage_is_found_behind_a_clamp_that_is_off(tmp_path):
    clamp = "clamped = 0\nV = if(clamped >= 1, engine.time, V_ode)\n    in [mV]\ndot(V_ode)"
    cell = CELL.replace("membrane.V =", "membrane.V_ode =").replace("dot(V)", clamp)
    assert "the voltage is membrane.V_ode" in notes_on(tmp_path, cell)


def test_a_voltage_without_its_unit_is_refused_for_that(tmp_path):
    with pytest.raises(BadInputError, match=r"membrane\.V has the unit"):
        notes_on(tmp_path, CELL.replace("[mV]", "[1]"))


def test_a_cell_that_is_hard_to_excite_gets_a_stronger_stimulus(tmp_path):
    leaky = CELL.replace("inward - x / 6", "inward - 3 * x / (1 + exp((V + 48) / 2)) - x / 6")
    assert "80% repolarised" in notes_on(tmp_path, leaky)


def test_a_quotient_gets_its_series_for_any_value_of_its_parameters():
    k, shift = symbol("k"), symbol("shift")
    x = VOLTAGE + 50 - shift
    below = ONE - make("exp", x * -1 / k)
    given = [x / below, (VOLTAGE + 50) / below]  # The second has a pole, unless the shift is 0.
    mended, count = without_zero_by_zero(given, {"k": 10, "shift": 0})
    assert (count, mended[1]) == (1, given[1])
    values = evaluated(given + mended, {"v": np.array([-80, 10, -47.0]), "k": 7, "shift": 3})
    np.testing.assert_allclose(values[mended[0]], [*values[given[0]][:2], 7], rtol=1e-12)


def test_a_guard_that_no_series_replaces_is_kept(tmp_path):
    rate = "k = 10\ndot(u) = if(abs(V + 50) < 1e-7, 0.123, (V + 50) / log(1 + (V + 50) / (20 * k)))"
    file = saved(tmp_path, CELL.replace("dot(u) =", rate + " / 1e6 +"))
    assert "0.123" in convert(file, "toy", ["k"])[0]
