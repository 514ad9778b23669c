"""What the converter makes of steep switches, of parameters, and of unusual cells."""

import re

import myokit.formats
import numpy as np
import pytest
from adhex import BadInputError
from adhex._cellml.branches import without_jumps
from adhex._cellml.conversion import _smoothed, convert
from adhex._cellml.quotients import without_zero_by_zero
from adhex._cellml.reading import CellFile
from adhex._cellml.switches import sigmoid_strides
from adhex._cellml.terms import ONE, VOLTAGE, evaluated, make, symbol
from adhex._cellml.trial import rest_and_crossing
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


def with_sodium_gate(formula):
    return FAST_CELL.replace("1 / (1 + exp(-(V + 40) / 0.5))", formula)


@pytest.mark.parametrize(
    "formula",
    [
        "piecewise(V < -55, 0.001, V >= -55 and V < -15, 0.001 + (V + 55) / 40, 1.001)",
        "piecewise(V >= -15, 2, V < -55, 1, V >= -55 and V < -15, 1 + (V + 55) / 40, 7)",
    ],
)
def test_pieces_that_state_their_ranges_have_no_jump(formula, tmp_path):
    cell = CellFile(saved(tmp_path, with_sodium_gate(formula))).cell([])
    assert without_jumps(cell.rates, cell.initial | cell.defaults, 5)[1] == []


@pytest.mark.parametrize(
    "text",
    [
        with_sodium_gate("if(V < -50, 0, 0.9)"),
        FAST_CELL.replace("rest * (1 - h) / 20", "rest * (if(V < -84.5, 1, 0.3) - h) / 20"),
    ],
    ids=["threshold", "near rest"],
)
def test_a_blend_keeps_the_speed_of_fronts_in_rested_tissue(text, tmp_path):
    cell = CellFile(saved(tmp_path, text)).cell([])
    blended, beat = _smoothed(cell, [])
    times = [rest_and_crossing(one, beat.dt)[1] for one in (cell, blended)]
    assert np.isfinite(times[0]) and times[1] == pytest.approx(times[0], rel=0.005)


def test_only_a_pulse_or_a_named_current_is_the_stimulus(tmp_path):
    def with_current(formula):
        text = FAST_CELL.replace("dot(V) = ", "dot(V) = -applied + ")
        return CellFile(saved(tmp_path, f"{text}applied = {formula}\n    in [A/F]\n"))

    assert "applied, was set to 0" in with_current("if(engine.time < 2, -40, 0)").notes()[-1]
    with pytest.raises(BadInputError, match="depends on the time"):
        with_current("1 - exp(-engine.time)").cell([])


def edited(folder, text, version, pattern, replacement):
    file = folder / "edited.cellml"
    myokit.formats.exporter("cellml").model(str(file), myokit.parse_model(text), version=version)
    content, count = re.subn(pattern, replacement, file.read_text(), count=1, flags=re.DOTALL)
    assert count == 1
    file.write_text(content)
    return file


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_a_components_rates_are_per_its_own_unit_of_time(version, tmp_path):
    text = FAST_CELL.replace("membrane.n =", "slow.n =").replace("n^2", "slow.n^2")
    text = text.replace("dot(n) = (1 - rest - n) / 200", "[slow]\ndot(n) = (1 - n) / 0.2")
    time = r'(<component name="slow">.*?<variable name="time" units=)"ms"'
    cell = CellFile(edited(tmp_path, text, version, time, r'\1"second"')).cell([])
    assert evaluated(cell.rates, cell.initial | cell.defaults)[cell.rates[2]] == 1 / 200


@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_a_value_that_the_file_lacks_is_refused_if_it_is_used(version, tmp_path):
    def without_value(name):
        own = rf'(<variable name="{name}"[^>]*?) initial_value="[^"]*"'
        return CellFile(edited(tmp_path, CELL + "idle = 2\n", version, own, r"\1")).cell([])

    assert len(without_value("idle").rates) == 3
    with pytest.raises(BadInputError, match="g_in has no value"):
        without_value("g_in")


def test_a_connection_whose_units_do_not_convert_is_refused(tmp_path):
    text = CELL.replace("g_in = 3.3", "g_in = bath.warmth / 94") + "[bath]\nwarmth = 310\n in [K]\n"
    own = r'(<component name="bath">.*?<variable name="warmth" units=)"\w+"'
    with pytest.raises(BadInputError, match="units don't convert"):
        CellFile(edited(tmp_path, text, "1.0", own, r'\1"celsius"'))
