"""Gradients whose terms cancel, as where a trace's sum has a slow adjoint beside a fast wave."""

import numpy as np
import pytest
from cancelling_jobs import random_job
from harness import adhex, lasting_cluster, read_result, wait_until
from model_jobs import assert_matches_reference, save, write

CELLS, STEPS = 300, 12000


@pytest.mark.parametrize("blocks", [1, 3])
def test_the_gradient_of_a_traces_sum_matches_the_reference(blocks, tmp_path):
    speed = 1500 + 30 * np.sin(np.arange(CELLS) * 2 * np.pi / 100).reshape(CELLS, 1, 1)
    source = {"center": [150, 0, 0], "radius": 0.1, "frequency": 150, "amplitude": 1}
    ones = save(tmp_path, "ones", np.ones((1, STEPS)))
    job = {
        "kind": "gradient",
        "differentiate": ["speed"],
        "grid": {"shape": [CELLS, 1, 1], "spacing": 1, "blocks": [blocks, 1, 1]},
        "time": {"dt": 3e-5, "steps": STEPS},
        "model": {"name": "acoustic", "speed": save(tmp_path, "speed", speed)},
        "beat": [{"stimulus": [source], "receivers": [[180, 0, 0]], "cotangent": ones}],
    }
    assert_matches_reference(tmp_path, job)


@pytest.mark.parametrize("blocks", [1, 2])
def test_so_does_that_on_a_ring_whose_adjoint_grows_without_end(blocks, tmp_path):
    speed = 1500 * np.random.default_rng(0).uniform(0.9, 1, (40, 1, 1))
    source = {"center": [8, 0, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}
    ones = save(tmp_path, "ones", np.ones((1, 50000)))
    grid = {"shape": speed.shape, "spacing": 1, "periodic": [True, False, False]}
    job = {
        "kind": "gradient",
        "differentiate": ["speed", "damping"],
        "grid": grid | {"blocks": [blocks, 1, 1]},
        "time": {"dt": 1e-4, "steps": 50000},
        "model": {"name": "acoustic", "speed": save(tmp_path, "speed", speed)},
        "beat": [{"stimulus": [source], "receivers": [[17.3, 0, 0]], "cotangent": ones}],
    }
    assert_matches_reference(tmp_path, job)


def test_so_does_that_of_two_long_beats_that_pull_against_each_other(tmp_path):
    """A hundredth of either's gradient is left, so the reference needs accurate sums too."""
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    times = 0.5 * np.indices((48, 4, 1))[0]
    observed = save(tmp_path, "times", times)
    job = {
        "kind": "gradient",
        "accept": ["clock"],
        "differentiate": ["sigma_l", "tau_in"],
        "grid": {"shape": times.shape, "spacing": 0.25},
        "time": {"dt": 0.002, "steps": 15000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12, "fibres": [3, 1, 0]},
        "beat": [
            {"stimulus": [stimulus], "observed": observed, "offset": offset}
            for offset in (10000, -10100)
        ],
    }
    assert_matches_reference(tmp_path, job)


def assert_one_digest(folder, job, thread_counts):
    digests = set()
    for threads in thread_counts:
        out = folder / f"out{threads}"
        adhex("run", write(folder, "job", job), "--threads", threads, "--out", out)
        digests.add(read_result(out)["digest"])
    assert len(digests) == 1


def saved_job(folder, seed):
    job, _ = random_job(seed)
    for name in job["differentiate"]:
        job["model"][name] = save(folder, name, job["model"][name])
    job["beat"] = [
        beat | {key: save(folder, f"{key}{n}", beat[key]) for key in ("receivers", "cotangent")}
        for n, beat in enumerate(job["beat"])
    ]
    return job


# A plain adjoint leaves the first four 5e-12 to 8e-11 off, and suffices for the others.
@pytest.mark.parametrize("seed", [3012, 3028, 3210, 3217, 3047, 3072, 3138, 3142, 3148, 3357])
def test_so_do_those_that_cancel_to_any_degree(seed, tmp_path):
    assert_matches_reference(tmp_path, saved_job(tmp_path, seed))


def rod(folder, source, receivers, cotangent):
    beat = {
        "stimulus": [{"center": [40, 0, 0], "radius": 0.2, "amplitude": 1} | source],
        "receivers": [[x, 0, 0] for x in receivers],
        "cotangent": save(folder, "cotangent", cotangent),
    }
    return {
        "kind": "gradient",
        "accept": ["all"],
        "differentiate": ["speed"],
        "grid": {"shape": [100, 1, 1], "spacing": 1},
        "time": {"dt": 1e-5, "steps": 1400},
        "model": {"name": "acoustic"},
        "beat": [beat],
    }


def test_so_does_that_of_a_source_that_is_over_between_two_samples_of_the_terms(tmp_path):
    wavelet = save(tmp_path, "wavelet", np.array([0.0, 1, -4, 6, -4, 1]))
    noise = np.random.default_rng(0).standard_normal((1, 1400))
    assert_matches_reference(tmp_path, rod(tmp_path, {"wavelet": wavelet}, [58.3], noise))


def test_so_does_that_of_such_a_cotangent(tmp_path):
    cotangent = np.zeros((1, 1400))
    cotangent[0, 1388:1393] = 1, -4, 6, -4, 1
    assert_matches_reference(tmp_path, rod(tmp_path, {"frequency": 300}, [50.3], cotangent))


def test_so_does_that_of_the_difference_of_two_close_receivers(tmp_path):
    cotangent = np.outer([1, -1], np.sin(0.02 * np.arange(1400)))
    job = rod(tmp_path, {"frequency": 300}, [50.3, 50.300001], cotangent)
    assert_matches_reference(tmp_path, job)


def test_so_does_that_of_two_beats_that_leave_under_a_ten_thousandth(tmp_path):
    assert_matches_reference(tmp_path, saved_job(tmp_path, 3247))


def test_so_does_that_of_three_that_leave_a_billionth_in_turn_or_side_by_side(tmp_path):
    noise = np.random.default_rng(0).standard_normal((1, 300))
    source = {"center": [20, 17, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}
    beat = {"stimulus": [source], "receivers": [[27.3, 25.1, 0]]}
    job = {
        "kind": "gradient",
        "differentiate": ["speed", "damping"],
        "grid": {"shape": [48, 40, 1], "spacing": 1, "blocks": [2, 2, 1]},
        "time": {"dt": 1e-4, "steps": 300},
        "model": {"name": "acoustic"},
        "beat": [
            beat | {"cotangent": save(tmp_path, f"cotangent{n}", share * noise)}
            for n, share in enumerate([1, -0.3, 1e-9 - 0.7])
        ],
    }
    assert_matches_reference(tmp_path, job)
    assert_one_digest(tmp_path, job, (1, 8, 12))


@pytest.mark.parametrize("second_beat", [-0.9999, 1])
def test_so_does_that_of_two_beats_in_turn_or_side_by_side(second_beat, tmp_path):
    job = saved_job(tmp_path, 3148)
    job["grid"]["blocks"] = [2, 1, 1]
    save(tmp_path, "cotangent1", second_beat * np.load(tmp_path / "cotangent0.npy"))
    assert_matches_reference(tmp_path, job)
    assert_one_digest(tmp_path, job, (1, 4))


def test_so_does_that_of_two_rows_that_do_not_radiate_towards_each_other(tmp_path):
    def burst(peak):
        times = 0.2 * np.arange(300) - peak
        return np.sin(np.pi / 2 * times) * np.exp(-((times / 3) ** 2))

    weights = [1, -8, 28, -56, 70, -56, 28, -8, 1]
    source = {"radius": 0.1, "wavelet": save(tmp_path, "wavelet", burst(10))}
    beat = {
        "stimulus": [
            source | {"center": [40, 12 + i, 0], "amplitude": w} for i, w in enumerate(weights)
        ],
        "receivers": [[100, 12 + i, 0] for i in range(9)],
        "cotangent": save(tmp_path, "cotangent", np.outer(weights, burst(50))),
    }
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "differentiate": ["speed"],
        "grid": {"shape": [140, 32, 1], "spacing": 1},
        "time": {"dt": 0.2, "steps": 300},
        "model": {"name": "acoustic", "speed": 1.5},
        "beat": [beat],
    }
    assert_matches_reference(tmp_path, job)


def test_a_recovery_remembers_terms_that_cancelled_before_its_save(tmp_path):
    n = np.arange(4000)
    burst = (-1.0) ** n * np.exp(-(((n - 3800) / 30) ** 2))
    cotangent = save(tmp_path, "cotangent", [burst + 1e-6 * np.sin(0.1 * n)])
    source = {"center": [100, 100, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}
    job = {
        "kind": "gradient",
        "differentiate": ["speed"],
        "grid": {"shape": [200, 200, 1], "spacing": 1, "blocks": [3, 1, 1]},
        "time": {"dt": 1e-4, "steps": len(n)},
        "model": {"name": "acoustic"},
        "beat": [{"stimulus": [source], "receivers": [[120, 110, 0]], "cotangent": cotangent}],
        "resources": {"save_every": 200},
    }
    file = write(tmp_path, "job", job)
    with lasting_cluster(tmp_path / "cluster", nodes=3) as cluster:
        clean = cluster.result(cluster.submit(file), tmp_path / "clean")
        number = cluster.submit(file)

        def has_saved_the_burst():
            status = cluster.json("status", number)
            return status["saved_phase"] == "reverse" and status["saved_step"] < 3600

        wait_until(has_saved_the_burst)
        cluster.cut_power()
        for node in cluster.nodes:
            cluster.restart(node)
        result = cluster.result(number, tmp_path / "disturbed")
    assert result["recoveries"]
    assert (result["digest"], result["receipt"]) == (clean["digest"], clean["receipt"])
