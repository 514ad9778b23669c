"""With signals, tiles sleep ahead of the front, and no bit of a signal changes.

ADHEX_HEARTS=FIRST-LAST asks for other seeds.
"""

import numpy as np
import pytest
from random_hearts import Heart
from test_rounding import unrounded
from test_sleeping import SEEDS, SIZE, Run, command, dense, error, paced, strip


def with_signals(folder, job, random):
    """Its recordings differ from its own signals by next to nothing, or by much."""
    spacing = np.array(job["grid"]["spacing"]) * job["grid"]["shape"]
    job = job | {"signals": {"positions": (spacing * random.uniform(-0.5, 1.5, (3, 3))).tolist()}}
    job["time"] = job["time"] | {"trace_interval": job["time"]["dt"] * int(random.integers(5, 30))}
    beat = {"stimulus": job["beat"][0]["stimulus"]}
    truth = Run(folder, dense(job) | {"kind": "forward", "beat": [beat]}).arrays["signals_0"]
    noise = random.choice([0.3, 1e-8]) * truth.std() * random.normal(size=truth.shape)
    np.save(folder / "ecg.npy", truth + noise)
    return job | {
        "kind": "gradient",
        "accept": ["all"],
        "beat": [beat | {"observed_signals": "ecg.npy"}],
    }


def assert_as_dense(folder, job, *others):
    run = Run(folder, job, "--nodes", 2, "--threads", 1)
    for other in Run(folder, dense(job)), *others:
        for name, values in other.arrays.items():
            assert error(run.arrays[name], values) <= 1e-12 * name.startswith("grad_"), name
    return run


def test_tissue_that_no_front_has_neared_is_left_out(tmp_path):
    job = with_signals(tmp_path, strip(tissue={"fibres": [3, 1, 0]}), np.random.default_rng(0))
    reference = Run(tmp_path, job, "--reference")
    run = assert_as_dense(tmp_path, job, reference)
    assert run.info["reruns"] == 0
    assert run.share == reference.share < 0.6
    command("verify", tmp_path, job)


def test_all_is_computed_beyond_a_scar_that_lets_nothing_through(tmp_path):
    """The voltage rests there, but its slope by the scar's conductivity does not."""
    sigma = np.full((320, 16, 1), 0.2)
    sigma[72:74] = 1e-20
    np.save(tmp_path / "sigma.npy", sigma)
    job = strip(tissue={"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"})
    job = with_signals(tmp_path, job, np.random.default_rng(0))
    assert assert_as_dense(tmp_path, job).share == 1


def test_so_it_is_for_a_faint_stimulus(tmp_path):
    job = with_signals(tmp_path, strip(beat=paced(amplitude=1e-9)), np.random.default_rng(0))
    assert assert_as_dense(tmp_path, job).share == 1


def test_a_lead_field_may_see_nothing_but_the_fronts_far_tail(tmp_path):
    x, _, _ = np.indices((320, 16, 1))
    np.save(tmp_path / "field.npy", np.exp(-(((x - 120) / 4) ** 2)))
    np.save(tmp_path / "ones.npy", np.ones((1, 10)))
    job = strip(time={"dt": 0.025, "steps": 1000, "trace_interval": 2.5})
    job["signals"] = {"lead_fields": ["field.npy"]}
    job["beat"] = [{"stimulus": job["beat"][0]["stimulus"], "signal_cotangent": "ones.npy"}]
    run = assert_as_dense(tmp_path, job, Run(tmp_path, unrounded(tmp_path, job)))
    assert 0 < abs(run.arrays["signals_0"]).max() < 1e-6


@pytest.mark.parametrize(("folds", "sleeps"), [(1, True), (6, True), (9, False)])
def test_one_with_a_slope_everywhere_lets_tiles_sleep(folds, sleeps, tmp_path):
    """The field is flattest where the front is. A torso's varies by a few e-folds over a heart."""
    x, _, _ = np.indices((320, 16, 1))
    np.save(tmp_path / "field.npy", np.exp(folds * x / 320))
    np.save(tmp_path / "noise.npy", np.random.default_rng(0).normal(size=(1, 20)))
    job = strip(time={"dt": 0.025, "steps": 2000, "trace_interval": 2.5})
    job["signals"] = {"lead_fields": ["field.npy"]}
    job["beat"] = [{"stimulus": job["beat"][0]["stimulus"], "signal_cotangent": "noise.npy"}]
    job["differentiate"] = ["sigma_l"]
    run, plain = assert_as_dense(tmp_path, job), Run(tmp_path, unrounded(tmp_path, job))
    assert (run.share < 0.7) == sleeps
    for name in "signals_0", "grad_sigma_l":
        assert error(run.arrays[name], plain.arrays[name]) < 1e-12, name


@pytest.mark.parametrize(("model", "seed"), SEEDS)
def test_a_random_heart_has_its_dense_signals(model, seed, tmp_path):
    heart = Heart(seed, model, SIZE // (12 if model == "ten-tusscher" else 2), tmp_path)
    assert_as_dense(tmp_path, with_signals(tmp_path, heart.job, np.random.default_rng(seed)))
