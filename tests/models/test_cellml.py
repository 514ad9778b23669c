"""`adhex models import`, on a small cell that has each of the traps of published ones."""

import sys
from pathlib import Path

import myokit
import myokit.formats
import numpy as np
import pytest
from adhex._cellml.cell import Cell
from adhex._cellml.conversion import convert
from adhex._cellml.quotients import poles, without_zero_by_zero
from adhex._cellml.reading import CellFile
from adhex._cellml.terms import ONE, VOLTAGE, evaluated, make, symbol
from harness import adhex, adhex_json, read_result
from model_jobs import write
from scipy.integrate import solve_ivp

# In seconds and volts. Its own stimulus would start at 2 ms, and h's rate jumps at -40 mV.
CELL = """
[[model]]
cell.V = -0.08
cell.m = 0.005
cell.h = 0.98
cell.n = 0.002

[engine]
time = 0 in [s] bind time

[cell]
dot(V) = -(g_Na * m^3 * h * (mv - 50) + (g_K * n + leak) * (mv + 80) + i_stim)
    in [V]
mv = 1000 * V
g_Na = 12
g_K = 0.4
leak = 0.05
i_stim = if(engine.time > 0.002 and engine.time < 0.003, -60, 0)
opening = if(abs(mv + 47) < 1e-10, 3.2, 0.32 * (mv + 47) / (1 - exp(-0.1 * (mv + 47))))
dot(m) = 1000 * (opening * (1 - m) - 0.08 * exp(-mv / 11) * m)
dot(h) = 1000 * (1 / (1 + exp((mv + 62) / 4.5)) - h) * if(mv < -40, 0.1, 1.5)
dot(n) = 100 * (1 / (1 + exp(-(mv + 20) / 10)) - n)
"""


def saved(folder, text=CELL):
    file = folder / "Toy.cellml"
    myokit.formats.exporter("cellml").model(str(file), myokit.parse_model(text))
    return file


def sheet(kind, shape, radius, sigma_l=0.2, **beat):
    stimulus = {"center": [0, 0, 0], "radius": radius, "duration": 1, "amplitude": 60}
    return {
        "kind": kind,
        "differentiate": ["sigma_l", "g_na"],
        "grid": {"shape": [*shape, 1], "spacing": 0.2},
        "time": {"dt": 0.005, "duration": 25},
        "model": {"name": "toy"},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.15},
        "beat": [{"stimulus": [stimulus], **beat}],
    }


def check_report(report):
    assert sorted(report["states"]) == ["h", "m", "n", "v"]
    assert [parameter["name"] for parameter in report["parameters"]][-2:] == ["g_k", "g_na"]
    notes = "\n".join(report["notes"])
    for part in "converted to mV", "cell.i_stim, was set to 0", "a series: 1", "jump at -40 mV":
        assert part in notes
    assert "still" not in notes


def check_action_potential(folder):
    job = sheet("forward", [3, 3], 50, receivers=[[0.2, 0.2, 0]])
    adhex("run", write(folder, "cell", job), "--out", folder / "cell", "--threads=1")
    model = myokit.parse_model(CELL)

    def rates(ms, state):
        return np.divide(model.evaluate_derivatives(state), 1000) + 0.06 * (ms < 1) * np.eye(4)[0]

    times = np.arange(3, 25)
    start = model.initial_values(as_floats=True)
    solved = solve_ivp(rates, (0, 25), start, "LSODA", times, rtol=1e-6, atol=1e-9)
    trace = np.load(folder / "cell/traces_0.npy")[0, 200 * times]
    assert trace.max() > -20 > -70 > trace[-1]
    np.testing.assert_allclose(trace, 1000 * solved.y[0], atol=1)


def check_gradient(folder):
    def loss(name, sigma_l):
        job = write(folder, name, sheet("gradient", [20, 16], 1.5, sigma_l, cotangent=1))
        adhex("run", job, "--out", folder / name, "--threads=1")
        return read_result(folder / name)["loss"], job

    job = loss("middle", 0.2)[1]
    secant = (loss("above", 0.202)[0] - loss("below", 0.198)[0]) / 0.004
    assert np.load(folder / "middle/grad_sigma_l.npy").sum() == pytest.approx(secant, rel=0.01)
    assert all(check["passed"] for check in adhex_json("verify", job, "--threads=1")["checks"])


def test_an_imported_cell_follows_its_file_and_has_true_gradients(tmp_path, monkeypatch):
    """One test, since the plug-in takes long to build."""
    models = tmp_path / "my models"
    models.mkdir()
    (models / "toy.so").write_text("an earlier import, which no longer loads")
    (models / "toy.cellml.hpp").write_text("edited")
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    file = saved(tmp_path).rename(tmp_path / "(Toy) .cellml")
    check_report(adhex_json("models", "import", file, "--out", models))
    assert (models / "toy.cellml.hpp.1").read_text() == "edited"
    check_action_potential(tmp_path)
    check_gradient(tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("leak = 0.05", "leak = 0.05 + 0.01 * cos(n)", "cell.leak uses cos"),
        ("leak = 0.05", "leak = 0.05 + n * engine.time", "cell.leak depends on the time"),
        ("0 in [s]", "0 in [m]", "can't be converted to ms"),
        ("g_K = 0.4", "g_K = 4e7", "too stiff"),
        ("(mv + 80)", "(mv + 10)", "does not repolarise"),
    ],
)
def test_a_model_that_cannot_be_converted_is_refused_by_its_cause(tmp_path, old, new, cause):
    file = saved(tmp_path, CELL.replace(old, new))
    assert cause in adhex("models", "import", file, "--out", tmp_path / "out", code=2).stderr
    assert not (tmp_path / "out").exists()


def test_so_are_a_cut_file_and_an_unknown_parameter(tmp_path):
    command = "models", "import", saved(tmp_path), "--out", tmp_path
    assert "none of its constants" in adhex(*command, "--parameter", "g_Ca", code=2).stderr
    command[2].write_text(command[2].read_text()[:900])
    assert "can't read it as CellML" in adhex(*command, code=2).stderr


def test_a_name_that_is_taken_is_refused_before_the_build(tmp_path):
    command = "models", "import", saved(tmp_path), "--out", tmp_path / "out"
    assert "another --name" in adhex(*command, "--name", "ten-tusscher", code=2).stderr
    assert not (tmp_path / "out").exists()


def test_the_chosen_python_is_sought_on_the_path(tmp_path, monkeypatch):
    python = Path(sys.executable)
    monkeypatch.setenv("PATH", str(python.parent), prepend=":")
    monkeypatch.setenv("ADHEX_PYTHON", python.name)
    command = "models", "import", saved(tmp_path), "--out", tmp_path, "--parameter", "g_Ca"
    assert "none of its constants" in adhex(*command, code=2).stderr


def test_a_parameter_may_be_named_as_jobs_write_it(tmp_path):
    assert CellFile(saved(tmp_path)).cell(["g_na", "cell.g_K"]).defaults == {"g_na": 12, "g_k": 0.4}


def test_a_jump_on_another_state_is_blended_or_named_and_a_kink_is_not(tmp_path):
    for above, blended, jumps in (
        ("50", True, False),
        ("99.9", False, True),
        ("500 * n", False, False),
    ):
        file = saved(tmp_path, CELL.replace("dot(n) = 100", f"dot(n) = if(n < 0.2, 100, {above})"))
        notes = convert(file, "toy", ["leak"])[1]
        assert any("the rates of n were widened" in note for note in notes) == blended
        assert any("the rates of n still jump" in note for note in notes) == jumps
        assert "constants that stay parameters: leak" in notes


def test_a_quotient_keeps_its_values_and_gains_its_limit():
    x, ca = VOLTAGE - 15, symbol("ca")
    power = make("exp", x * 0.08)
    given = [x * 3 * (ca * power - 2) / (power - 1), (ONE - power) / (x * 0.5 * (power + 1))]
    mended, count = without_zero_by_zero(given, {})
    assert (poles(given, {}), poles(mended, {}), count) == ([15], [], 2)
    values = evaluated(given + mended, {"v": np.array([-80, 14, 40, 15.0]), "ca": 0.5})
    for old, new, limit in zip(given, mended, [-4.5 / 0.08, -0.08], strict=True):
        np.testing.assert_allclose(values[new], [*values[old][:3], limit], rtol=1e-12)


def test_a_markov_chain_keeps_its_sum_beside_a_gate():
    flow = symbol("closed") * 3 - symbol("open") * 7
    initial = {"v": -80.0, "closed": 0.9, "open": 0.1, "gate": 0.0}
    cell = Cell(initial, [ONE, flow * -1, flow, (ONE - symbol("gate")) * 50], [])
    steps = cell.next_states()
    _, closed, opened, gate = map(evaluated(steps, initial | {"dt": 0.1}).get, steps)
    assert closed + opened == pytest.approx(1, abs=1e-15)
    assert gate == pytest.approx(1 - np.exp(-5), abs=1e-15)
