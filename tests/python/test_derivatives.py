"""The job as a function, under SciPy's, JAX's and PyTorch's own checks."""

import os
import subprocess
from pathlib import Path

import adhex
import adhex.jax
import jax
import jax.numpy as jnp
import jax.test_util
import numpy as np
import pytest
import scipy.optimize
from harness import PATIENCE
from tiny import SHAPE, SIGMA_L, tiny_job, traced_job

jax.config.update("jax_enable_x64", True)


def test_scipy_recovers_a_conductivity_and_no_result_is_kept(local: adhex.Cluster) -> None:
    job = tiny_job(tissue={"sigma_l": 0.2, "sigma_t": 0.1})
    truth = local.run(job)
    for number, beat in enumerate(job["beat"]):
        beat["observed"] = truth.activation(number)
    kept = local.results()
    objective = adhex.value_and_grad(job, ["sigma_l"], local)
    found = scipy.optimize.minimize(objective, [0.1], jac=True, bounds=[(0.05, 0.4)], tol=1e-12)
    assert found.x == pytest.approx([0.2], rel=1e-4)
    assert local.results() == kept


def test_the_gradient_of_whole_fields_matches_differences(local: adhex.Cluster) -> None:
    objective = adhex.value_and_grad(tiny_job(), cluster=local)
    x = objective.pack(sigma_l=SIGMA_L, sigma_t=0.1)
    np.testing.assert_array_equal(objective.unpack(x)["sigma_l"], SIGMA_L)
    step = 1e-7 * np.random.default_rng(0).normal(size=x.shape)
    difference = (objective(x + step)[0] - objective(x - step)[0]) / 2
    assert objective(x)[1] @ step == pytest.approx(difference, rel=1e-6, abs=0)
    with pytest.raises(adhex.BadInputError, match="x has 5 values"):
        objective(x[:5])


def test_a_fits_time_step_is_kept_for_all_fields(local: adhex.Cluster) -> None:
    bounds = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 2.0]}, "screen": False}
    beats = [beat | {"offset": 0} for beat in tiny_job()["beat"]]
    fit = adhex.Job(tiny_job(kind="fit", time={"duration": 5}, fit=bounds, beat=beats))
    size = fit.check()
    same = tiny_job(time={"dt": size["dt"], "steps": size["steps"]})
    assert adhex.value_and_grad(fit, ["sigma_l"], local)(SIGMA_L)[0] == local.run(same).loss


def test_jax_checks_the_gradient(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), cluster=local)
    assert maps(SIGMA_L, 0.1).shape == (2, *SHAPE)
    jax.test_util.check_grads(maps, (SIGMA_L, 0.1), order=1, modes=["rev"], eps=1e-7)


def test_jax_checks_the_gradient_by_fibres_of_any_length(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["fibres", "sigma_t"], local)
    fields = (10 * SIGMA_L, 1.5, -0.7, 0.05)
    jax.test_util.check_grads(maps, fields, order=1, modes=["rev"], eps=1e-7)
    with pytest.raises(adhex.BadInputError, match="only part of the fibre"):
        adhex.value_and_grad(tiny_job(), ["fibre_x"], local)


def test_a_fit_gives_fibres_that_the_next_job_takes(local: adhex.Cluster) -> None:
    fit = {"parameters": ["fibres"], "iterations": 2, "screen": False}
    beats = [beat | {"offset": 0} for beat in tiny_job()["beat"]]
    job = adhex.Job(tiny_job(kind="fit", fit=fit, beat=beats))
    fitted = local.run(job)
    assert fitted["fibres"].shape == (*SHAPE, 3)
    again = job.replace(
        kind="gradient", differentiate=["fibres"], tissue={"fibres": fitted["fibres"]}
    )
    result = local.run(again)
    assert result.loss == pytest.approx(fitted.info["misfit"], rel=1e-12)
    gradient = result.gradient("fibres")
    assert np.abs((gradient * fitted["fibres"]).sum(-1)).max() < 1e-12 * np.abs(gradient).max()


def test_the_gradient_of_a_loss_on_traces_matches_differences(local: adhex.Cluster) -> None:
    job = tiny_job()
    job["beat"][1]["receivers"] = np.array([[0.6, 0.2, 0.1]])
    recorded = local.run(job | {"model": {"tau_close": 20}}).traces(1)
    job["beat"][1] |= {"observed": None, "observed_traces": recorded}
    objective = adhex.value_and_grad(job | {"beat": job["beat"][1:]}, ["tau_close"], local)
    assert objective([20.0])[0] == 0
    difference = (objective([30.001])[0] - objective([29.999])[0]) / 0.002
    assert objective([30.0])[1] == pytest.approx([difference], rel=1e-6, abs=0)


def test_the_engines_loss_written_in_jax_has_the_engines_gradient(local: adhex.Cluster) -> None:
    job = tiny_job(time={"dt": 0.05, "steps": 25})
    expected = local.run(job)
    assert np.isnan(expected.activation()).any(), "some cells must be left unactivated"
    maps = adhex.jax.activation_maps(job, ["sigma_l"], local)
    observed = np.stack([beat["observed"] for beat in job["beat"]])

    def loss(sigma: jax.Array) -> jax.Array:
        return jnp.mean((maps(sigma) - observed) ** 2, axis=(1, 2, 3)).sum() / 2

    value, gradient = jax.jit(jax.value_and_grad(loss))(SIGMA_L)
    assert float(value) == pytest.approx(expected.loss, rel=1e-12)
    np.testing.assert_allclose(gradient, expected.gradient("sigma_l"), rtol=1e-9)


def test_jax_checks_the_gradient_of_each_beats_traces(local: adhex.Cluster) -> None:
    traces = adhex.jax.traces(traced_job(), ["sigma_l", "tau_in"], local)
    first, second, third = jax.jit(traces)(SIGMA_L, 0.3)
    expected = local.run(traced_job())
    np.testing.assert_allclose(first, expected.traces(0), rtol=1e-12)
    np.testing.assert_allclose(third, expected.traces(2), rtol=1e-12)
    assert second.shape == (0, 100)
    jax.test_util.check_grads(traces, (SIGMA_L, 0.3), order=1, modes=["rev"], eps=1e-7)
    with pytest.raises(adhex.BadInputError, match="no beat has receivers"):
        adhex.jax.traces(tiny_job(), cluster=local)


def test_jax_checks_the_gradient_of_a_stencil_models_traces(local: adhex.Cluster) -> None:
    pulse = {"center": [2, 2, 0], "radius": 0.3, "frequency": 500, "amplitude": 100}
    job = {
        "kind": "forward",
        "grid": {"shape": [12, 10, 1], "spacing": 0.5},
        "time": {"dt": 1e-4, "steps": 60},
        "model": {"name": "acoustic"},
        "beat": [{"receivers": [[4.2, 3.1, 0]], "stimulus": [pulse]}],
    }
    traces = adhex.jax.traces(job, ["speed"], local)
    scale = np.random.default_rng(0).uniform(0.9, 1.1, (12, 10, 1))
    jax.test_util.check_grads(lambda x: traces(1500 * x), (scale,), 1, modes=["rev"], eps=1e-6)
    with pytest.raises(adhex.BadInputError, match="acoustic yields no activation times"):
        adhex.jax.activation_maps(job, ["speed"], local)


def test_a_pass_that_pauses_gives_the_jobs_gradient_where_its_terms_cancel(
    local: adhex.Cluster,
) -> None:
    pulse = {"center": [8, 0, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}
    beat = {"receivers": [[17.3, 0, 0]], "stimulus": [pulse]}
    speed = np.random.default_rng(0).uniform(1350, 1500, (40, 1, 1))
    job = {
        "kind": "forward",
        "grid": {"spacing": 1, "periodic": [True, False, False]},
        "time": {"dt": 1e-4, "steps": 4000},
        "model": {"name": "acoustic", "speed": speed},
        "beat": [beat],
    }
    traces = adhex.jax.traces(job, ["speed"], local)
    summed = job | {"kind": "gradient", "beat": [beat | {"cotangent": np.ones((1, 4000))}]}
    np.testing.assert_array_equal(
        jax.grad(lambda x: traces(x)[0].sum())(speed),
        local.run(adhex.Job(summed)).gradient("speed"),
    )


def test_a_pass_that_pauses_returns_no_map_that_blew_up(local: adhex.Cluster) -> None:
    pacing = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 10}
    keys = {
        "kind": "forward",
        "grid": {"shape": [40, 30, 1], "spacing": 0.25},
        "time": {"duration": 60, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
        "beat": [{"stimulus": [pacing]}],
    }
    maps = adhex.jax.activation_maps(adhex.Job(keys), ["sigma_l"], local)
    with pytest.raises(adhex.Error, match="blew up"):
        jax.vjp(maps, 0.3)


@pytest.mark.skipif(not hasattr(jax, "shard_map"), reason="this JAX has no shard_map")
def test_a_gradient_is_the_same_under_shard_map(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    slopes, levels = jax.vmap(jax.grad(lambda x: maps(x).mean())), jnp.array([0.2, 0.25])
    mesh = jax.sharding.Mesh(np.array(jax.devices("cpu")[:1]), ("members",))
    along = jax.sharding.PartitionSpec("members")
    spread = jax.shard_map(slopes, mesh=mesh, in_specs=along, out_specs=along)
    np.testing.assert_allclose(jax.jit(spread)(levels), slopes(levels), rtol=1e-12)


def test_pytorch_checks_the_gradient() -> None:
    """Debian's PyTorch has no CUDA libraries to download, and lives in the system's Python."""
    script = Path(__file__).with_name("torch_check.py")
    paths = [Path(adhex.__file__).parents[1], script.parents[1] / "support"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(str, paths))}
    subprocess.run(["/usr/bin/python3", script], check=True, env=environment, timeout=PATIENCE)


def test_a_gradient_over_beats_that_cancel_is_near_the_dense_one(local: adhex.Cluster) -> None:
    shape, site = (200, 8, 1), {"center": [0, 0, 0], "radius": 1.5, "duration": 2}

    def gradient(dense: bool) -> jax.Array:
        job = {
            "grid": {"shape": shape, "spacing": 0.25},
            "time": {"dt": 0.05, "steps": 2600, "dense": dense},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
            "beat": [{"stimulus": [site | {"amplitude": size}]} for size in (0.5, 0.50001)],
        }
        maps = adhex.jax.activation_maps(job | {"kind": "forward"}, ["sigma_l"], local)
        delay = jax.grad(lambda sigma: jnp.diff(maps(sigma), axis=0)[0, 100:].mean())
        return jnp.asarray(delay(np.full(shape, 0.3)))

    right = gradient(dense=True)
    assert abs(gradient(dense=False) - right).max() <= 1e-12 * abs(right).max()
