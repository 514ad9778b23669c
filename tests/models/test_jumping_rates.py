"""`verify` names a rate that jumps, and fails it if the jump misleads the gradient."""

import numpy as np
import pytest
from harness import adhex_json
from model_jobs import write
from plugins import SOURCES, build

# Above v = 0.3, `leap` adds to the excitation. So it is the size of a jump, and 0 gives none.
# `flip` does the same by a steep switch, whose exponential overflows at rest.
LEAPING = (
    SOURCES["fitzhugh"]
    .replace(
        'CellParameter{"a"',
        'CellParameter{"leap", "1/ms", 0, any_sign, ""}, '
        'CellParameter{"k", "", 1e7, any_sign, ""}, '
        'CellParameter{"flip", "1/ms", 0, any_sign, ""}, CellParameter{"a"',
    )
    .replace("[gain, a, tau]", "[gain, leap, k, flip, a, tau]")
    .replace(
        "* (1 - v);",
        "* (1 - v) + where(v > 0.3, leap * (1 - v), 0 * leap * v)"
        " + flip * (1 - v) / (1 + exp((0.3 - v) * k));",
    )
)


@pytest.fixture(scope="module")
def models(tmp_path_factory):
    folder = tmp_path_factory.mktemp("leaping") / "models"
    build(LEAPING, folder)
    return folder


def wide_checks(folder, model, code=0, amplitude=0.5, dt=0.025, true_sigma_l=None, **keys):
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": amplitude}
    job = {
        "kind": "gradient",
        "differentiate": ["sigma_l", "sigma_t"],
        "grid": {"shape": [24, 20, 1], "spacing": 0.25},
        "time": {"dt": dt, "duration": 40},
        "model": model,
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [{"cotangent": 1, "stimulus": [stimulus]}],
    } | keys
    if true_sigma_l:
        job["differentiate"], job["beat"] = ["sigma_l"], [{"stimulus": [stimulus]}]
        truth = job | {"kind": "forward", "tissue": job["tissue"] | {"sigma_l": true_sigma_l}}
        adhex_json("run", write(folder, "truth", truth), "--out", folder / "out", "--threads=1")
        job["beat"][0]["observed"] = str(folder / "out" / "activation_0.npy")
    checks = adhex_json("verify", write(folder, "job", job), "--threads=1", code=code)["checks"]
    wide = [check for check in checks if check["name"].startswith("wide difference")]
    assert all(check["passed"] for check in checks if check not in wide)
    return wide


def test_a_jump_that_misleads_the_gradient_fails_and_is_named(models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    [check] = wide_checks(tmp_path, {"name": "fitzhugh", "leap": 0.1}, code=3)
    assert check["name"].endswith("the rate of v jumps at v = 0.3")
    assert not check["passed"]
    assert check["error"] > 0.05


def test_so_does_one_that_only_a_part_of_a_field_has(models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    np.save(tmp_path / "leap.npy", 0.1 * (np.indices((24, 20, 1))[0] > 4))
    [check] = wide_checks(tmp_path, {"name": "fitzhugh", "leap": "leap.npy"}, code=3)
    assert not check["passed"]


def test_so_does_a_switch_that_flips_within_a_step(models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    [check] = wide_checks(tmp_path, {"name": "fitzhugh", "flip": 0.1}, code=3)
    assert "the rate of v jumps" in check["name"]
    assert not check["passed"]


@pytest.mark.parametrize("sigma_l", [0.326, 0.344])
def test_one_difference_that_agrees_by_chance_is_not_enough(sigma_l, models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    model = {"name": "fitzhugh", "flip": 0.3, "k": 1e4}
    tissue = {"sigma_l": sigma_l, "sigma_t": 0.2}
    [check] = wide_checks(tmp_path, model, code=3, tissue=tissue, differentiate=["sigma_l"])
    assert not check["passed"]


def test_a_jump_that_does_no_harm_is_named_and_passes(models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    [check] = wide_checks(tmp_path, {"name": "fitzhugh", "leap": 0.0005})
    assert check["passed"]


def test_it_passes_near_a_fit_too(tmp_path):
    model = {"name": "mitchell-schaeffer", "gate_width": 0.001}
    [check] = wide_checks(tmp_path, model, true_sigma_l=0.3003)
    assert check["passed"]


def test_a_gate_that_takes_several_steps_is_no_jump(tmp_path):
    assert wide_checks(tmp_path, {"name": "mitchell-schaeffer", "gate_width": 0.02}, dt=0.02) == []


def test_smooth_models_have_no_such_test(models, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_MODELS", str(models))
    assert wide_checks(tmp_path, {"name": "fitzhugh"}) == []
    assert wide_checks(tmp_path, {"name": "mitchell-schaeffer"}) == []
    assert wide_checks(tmp_path, {"name": "ten-tusscher"}, amplitude=50, dt=0.01) == []
