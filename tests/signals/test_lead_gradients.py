"""Gradients of signals through `verify`, JAX and PyTorch, and fits to them."""

import importlib
import json

import adhex
import numpy as np
import pytest
from harness import adhex_json
from lead_jobs import POSITIONS, STIMULUS, sheet

COTANGENT = np.random.default_rng(2).normal(size=(12, 15))


@pytest.mark.parametrize("vectors", ["avx512", "avx2", "portable"])
@pytest.mark.parametrize(
    ("model", "amplitude"), [("mitchell-schaeffer", 0.5), ("ten-tusscher", 40)]
)
def test_verify_passes(model, amplitude, vectors, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_VECTORS", vectors)
    np.save(tmp_path / "ecg.npy", COTANGENT)
    job = sheet(
        "gradient",
        {"positions": POSITIONS.tolist()},
        stimulus=STIMULUS | {"amplitude": amplitude},
        observed_signals="ecg.npy",
        signal_smoothing=0.7,
        receivers=[[1, 1, 0]],
    ).replace(
        grid={"shape": [12, 10, 5]},
        model={"name": model},
        time={"dt": 0.02, "steps": 150, "trace_interval": 0.2},
    )
    (tmp_path / "job.json").write_text(json.dumps(job.keys))
    checks = adhex_json("verify", tmp_path / "job.json")["checks"]
    assert len(checks) >= 5
    assert all(check["passed"] for check in checks)


def test_jax_has_the_engines_signals_and_gradient():
    jax = pytest.importorskip("jax")
    result = adhex.run(sheet("gradient", signal_cotangent=COTANGENT))
    job = sheet("gradient", observed_signals=COTANGENT, signal_gain="fit")
    functions = importlib.import_module("adhex.jax")
    signals = functions.signals(job, ["sigma_l"])
    value, slope = jax.value_and_grad(lambda sigma: (signals(sigma)[0] * COTANGENT).sum())(0.3)
    assert value == pytest.approx(result.loss, rel=1e-4)
    assert slope == pytest.approx(result.gradient("sigma_l").sum(), rel=1e-4)
    times = functions.activation_maps(job, ["sigma_l"])(0.3)[0]
    np.testing.assert_allclose(times[:8], result.activation()[:8], rtol=1e-5)


def test_pytorch_has_the_engines_signals_and_gradient():
    torch = pytest.importorskip("torch")
    result = adhex.run(sheet("gradient", signal_cotangent=COTANGENT))
    sigma = torch.full((24, 20, 1), 0.3, dtype=torch.float64, requires_grad=True)
    signals = importlib.import_module("adhex.torch").signals(sheet(), ["sigma_l"])(sigma)
    signals.backward(torch.tensor(COTANGENT[None]))
    np.testing.assert_array_equal(signals.detach()[0], result.signals())
    np.testing.assert_array_equal(sigma.grad, result.gradient("sigma_l"))


@pytest.mark.parametrize(("own", "stages"), [(0, [32, 8, None]), (6, [32, None]), (20, [None])])
def test_a_fit_narrows_its_smoothing_down_to_the_jobs_own(own, stages):
    job = sheet("fit", observed_signals=3 * adhex.run(sheet()).signals(), signal_smoothing=own)
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.5]}, "pinned": True}
    result = adhex.run(job.replace(tissue={"sigma_l": 0.4, "sigma_t": 0.2}, fit=fit))
    smoothings = [row.get("signal_smoothing") for row in result.info["history"]]
    assert list(dict.fromkeys(smoothings)) == stages
    assert np.median(result["sigma_l"]) == pytest.approx(0.3, rel=0.02)
    assert result.info["beats"][0]["signal_gain"] == pytest.approx(3, rel=0.02)


def test_a_quarter_of_the_samples_give_about_the_same_weight_to_the_regulariser():
    """The residual is smooth, so the samples between say next to nothing."""
    fine = {"time": {"trace_interval": 0.05}}
    whole = adhex.run(sheet().replace(tissue={"sigma_l": 0.2}, **fine)).signals()
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.5]}, "iterations": 1}
    weights = []
    for recorded in whole, np.where(np.arange(300) % 4, np.nan, whole):
        result = adhex.run(sheet("fit", observed_signals=recorded).replace(fit=fit, **fine))
        weights.append(result.info["history"][0]["weight"])
    assert weights[1] == pytest.approx(weights[0], rel=0.3)
