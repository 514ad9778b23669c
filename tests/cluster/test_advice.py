"""Each test does what a fit's verdict says, and gets a truer field for it."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import read_result
from sheet import Array, Keys, activation, fitted, pace, run, save, scored, sheet

TABLES: Keys = {
    "grid": {"shape": (40, 40, 1), "spacing": 0.5},
    "time": {"duration": 70, "dt": 0.07},
    "tissue": {"sigma_l": 0.5, "sigma_t": 0.5},
}
X, Y, _ = 0.5 * np.indices((40, 40, 1))
TRUTH = np.where(np.hypot(X - 12, Y - 10) < 4, 0.2, 0.5)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def job_with(seed: int, every: int, noise: float) -> Keys:
    scarred = {"sigma_l": save(TRUTH), "sigma_t": save(TRUTH)}
    times = activation(sheet(**TABLES | {"tissue": scarred}))
    rows = np.column_stack([part[::every, ::every].ravel() for part in (X, Y, 0 * X, times)])
    rows[:, 3] += np.random.default_rng(seed).normal(0, noise, len(rows))
    return fitted(scored(rows, **TABLES))


def fit(job: Keys, **keys: Any) -> tuple[Any, float]:
    """The result, and its field's error as a share of the guess's."""
    out = run(job | {"fit": job["fit"] | keys}, "--threads=1")
    field: Array = np.load(out / "sigma_l.npy")
    return read_result(out), float(np.linalg.norm(field - TRUTH) / np.linalg.norm(0.5 - TRUTH))


@pytest.mark.parametrize("keys", [{}, {"regulariser": "total_variation"}], ids=str)
def test_giving_the_reported_weight_gives_the_same_fit(keys: Keys) -> None:
    job = job_with(0, 4, 0.5)
    first, error = fit(job, **keys)
    again, same = fit(job, smoothness=first["history"][-1]["weight"], **keys)
    assert again["loss"] == pytest.approx(first["loss"], rel=0.03)
    assert same == pytest.approx(error, abs=0.03)
    assert again["beats"][0]["sources"]


@pytest.mark.parametrize(
    ("keys", "advice"),
    [
        ({"smoothness": 0.002}, "leave fit.smoothness out"),
        ({"smoothness": 0}, "leave fit.smoothness out"),
        ({"smoothness": 300}, "leave fit.smoothness out"),
        ({"regulariser": "smoothness", "smoothness": 0.01}, "leave fit.regulariser and"),
        ({"regulariser": "smoothness", "smoothness": 3000}, "leave fit.regulariser and"),
        ({"noise": 30}, "leave fit.noise out"),
        ({"noise": 0.02}, "follow the noise: leave fit.noise out"),
        ({"iterations": 3}, "raise fit.iterations"),
    ],
    ids=str,
)
def test_a_key_that_spoils_the_fit_is_named(keys: Keys, advice: str) -> None:
    job = job_with(1, 3, 0.5)
    spoilt, worse = fit(job, held_out=0.2, **keys)
    assert advice in spoilt["verdict"]
    assert fit(job, held_out=0.2)[1] < 0.8 * worse


def test_sparse_points_that_predict_badly_are_not_told_to_smooth() -> None:
    errors = []
    for seed in range(6):
        job = job_with(seed, 5, 0.1)
        result, error = fit(job, held_out=0.3, held_out_seed=seed)
        assert "smoothness" not in result["verdict"]
        if "leave fit.held_out out" in result["verdict"]:
            errors.append((fit(job)[1], error))
    assert len(errors) > 1
    assert all(followed < before for followed, before in errors)


def test_a_noise_that_is_given_too_low_is_named() -> None:
    job = job_with(2, 1, 1.0)
    result, worse = fit(job, noise=0.1)
    assert "leave fit.noise out" in result["verdict"]
    assert fit(job)[1] < worse


def test_a_run_that_is_too_short_is_named() -> None:
    job = job_with(3, 2, 0.2)
    result, worse = fit(job | {"time": {"duration": 30, "dt": 0.07}, "accept": ["all"]})
    assert "lengthen the run" in result["verdict"]
    assert fit(job)[1] < worse


def test_a_stimulus_that_is_too_weak_is_named() -> None:
    job = job_with(3, 2, 0.2)
    weak = job["beat"][0] | {"stimulus": [pace(amplitude=0.001)]}
    result, worse = fit(job | {"beat": [weak], "accept": ["all"]})
    assert "make them stronger" in result["verdict"]
    assert fit(job)[1] < worse


def test_stimuli_that_are_too_weak_for_the_true_tissue_are_named() -> None:
    sites = (3, 3, 0), (17, 16, 0), (16, 3, 0)
    strong = [pace(site, radius=2.5, amplitude=1, start=3 * n) for n, site in enumerate(sites)]
    slow = {"sigma_l": 0.3, "sigma_t": 0.3}
    tables = TABLES | {"time": {"duration": 70}, "tissue": slow, "accept": ["units"]}
    fast = {"tissue": {"sigma_l": 2, "sigma_t": 2}, "beat": [{"stimulus": strong}]}
    times = np.random.default_rng(0).normal(activation(sheet(**tables | fast)), 0.3)
    rows = np.column_stack([part[::2, ::2].ravel() for part in (X, Y, 0 * X, times)])
    job = fitted(scored(rows, **tables))

    def fit_with(**keys: float) -> Any:
        table = job["fit"] | {"bounds": {"scale": [0.3, 12]}, "iterations": 30}
        beat = job["beat"][0] | {"stimulus": [pace(site, **keys) for site in sites]}
        return read_result(run(job | {"beat": [beat], "fit": table}, "--threads=1"))

    weak = fit_with(radius=1.1, amplitude=0.4)
    assert "Stimulus 2 of beat 0 is too weak" in weak["verdict"]
    assert "make it stronger" in weak["verdict"]
    assert fit_with(radius=2, amplitude=0.8)["beats"][0]["rms"] < 0.5 * weak["beats"][0]["rms"]


@pytest.mark.parametrize(("seed", "keys"), [(0, {}), (1, {}), (4, {}), (4, {"coarse": 2})], ids=str)
def test_a_fit_from_a_slow_guess_keeps_the_front_of_its_found_site(seed: int, keys: Keys) -> None:
    """No front at all would match these times better than the guess's, at a third of the speed."""
    random, size = np.random.default_rng(seed), np.array([63, 63, 0]) * 0.62
    places = random.uniform(0, 1, (400, 3)) * size
    times = np.linalg.norm(places - 0.3 * size, axis=1) / 1.2 + random.normal(0, 0.5, 400)
    job = sheet(
        kind="fit",
        grid={"shape": (64, 64, 1), "spacing": 0.62},
        time={"duration": 130},
        tissue={"sigma_l": 0.25, "sigma_t": 0.25},
        beat=[{"electrodes": save(np.column_stack([places, times]))}],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 10]}, "iterations": 30} | keys,
    )
    result = read_result(run(job, "--threads=1"))
    assert result["unactivated"] == 0
    assert result["beats"][0]["rms"] < 0.8


def test_a_rim_that_a_low_weight_made_is_blamed_on_that() -> None:
    verdicts = [fit(job_with(seed, 1, 0.5), smoothness=1e-4)[0]["verdict"] for seed in range(3)]
    rims = [verdict for verdict in verdicts if "rim" in verdict or "edge" in verdict]
    assert rims
    assert all("leave fit.smoothness out" in text for text in rims)
    assert not any("margin" in text for text in verdicts)
