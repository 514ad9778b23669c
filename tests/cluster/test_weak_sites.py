"""One of a beat's several sites keeps firing during a fit, unless another front overtakes it."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import read_result
from sheet import Keys, activation, pace, run, save, scored, sheet

TABLES: Keys = {
    "grid": {"shape": (44, 40, 1), "spacing": 0.5, "blocks": (2, 2, 1)},
    "time": {"duration": 60, "dt": 0.02},
}
STRONG: Keys = {"radius": 2.2, "amplitude": 1}
FIRST = pace((3, 3, 0), **STRONG)
SIGMA = 1.2


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def paced(sigma: Any, *stimuli: Keys) -> Keys:
    tissue = {"sigma_l": sigma, "sigma_t": sigma}
    return sheet(tissue=tissue, beat=[{"stimulus": stimuli}], **TABLES)


def fit_job(true: list[Keys], given: list[Keys], guess: float, seed: int = 0) -> Keys:
    random = np.random.default_rng(seed)
    times = activation(paced(SIGMA, *true))
    cells = np.unravel_index(random.choice(times.size, 400, replace=False), times.shape)
    rows = np.column_stack([0.5 * np.transpose(cells), random.normal(times[cells], 0.3)])
    job = scored(rows, {"stimulus": given}, tissue=paced(guess)["tissue"], **TABLES)
    return job | {"kind": "fit", "fit": {"parameters": ["scale"], "bounds": {"scale": [0.3, 8]}}}


def error(out: Path) -> float:
    return float(np.sqrt(np.mean(np.log(np.load(out / "sigma_l.npy") / SIGMA) ** 2)))


@pytest.mark.parametrize("seed", range(2))
def test_a_weak_site_still_fires_and_is_named(seed: int) -> None:
    true = [FIRST, pace((18, 16, 0), start=11, **STRONG)]
    weak = pace((18, 16, 0), start=10, radius=1.1, amplitude=0.35)
    job = fit_job(true, [FIRST, weak], 0.3, seed)
    out = run(job, "--threads=1")
    result = read_result(out)
    alone = [{"stimulus": result["beats"][0]["sources"][1:]}]
    again = job | {"kind": "forward", "beat": alone, "fit": {"continue_from": str(out)}}
    assert np.isfinite(np.load(run(again, "--threads=1") / "activation_0.npy")).mean() > 0.5
    assert "Stimulus 1 of beat 0 is too weak" in result["verdict"]
    assert read_result(run(job, "--threads=3"))["digest"] == result["digest"]
    cured = run(fit_job(true, [FIRST, weak | STRONG], 0.3, seed), "--threads=1")
    assert "too weak" not in read_result(cured)["verdict"]
    assert error(cured) < 0.5 * error(out)


def test_a_site_that_the_recording_does_not_show_is_overtaken() -> None:
    out = run(fit_job([FIRST], [FIRST, pace((16, 14, 0), start=10, **STRONG)], 0.8), "--threads=1")
    assert read_result(out)["verdict"].startswith("Converged")
    assert error(out) < 0.1


def patches(amplitude: float) -> list[Keys]:
    x, y, _ = 0.5 * np.indices(TABLES["grid"]["shape"])
    region = (np.hypot(x - 4, y - 4) <= 3) | (np.hypot(x - 16, y - 12) <= 0.8)
    return [{"region": save(region), "duration": 2, "amplitude": amplitude}]


def pinned_spheres(amplitude: float) -> list[Keys]:
    return [
        FIRST | {"pinned": True},
        pace((16, 12, 0), radius=0.8, amplitude=amplitude, pinned=True),
    ]


@pytest.mark.parametrize("stimuli", [patches, pinned_spheres])
def test_tissue_that_was_lowered_for_a_weak_stimulus_is_named_and_has_no_trust(
    stimuli: Any,
) -> None:
    def fit(amplitude: float) -> Path:
        job = fit_job(stimuli(2), stimuli(amplitude), 0.3)
        times = activation(paced(SIGMA, *stimuli(2)))
        job["beat"][0]["observed"] = save(np.random.default_rng(0).normal(times, 0.5))
        return run(job, "--threads=1")

    out = fit(0.5)
    assert f"Stimulus {len(stimuli(2)) - 1} of beat 0 is too weak" in read_result(out)["verdict"]
    assert not np.load(out / "trust.npy").any()
    assert read_result(fit(2))["verdict"].startswith("Converged")


def test_a_sound_stimulus_on_a_true_scar_passes() -> None:
    x, y, _ = 0.5 * np.indices(TABLES["grid"]["shape"])
    scar = np.hypot(x - 10, y - 10) < 5
    site = pace((10, 10, 0), pinned=True, **STRONG)
    times = activation(paced(save(np.where(scar, 0.4, SIGMA)), site))
    job = fit_job([site], [site], 0.8)
    job["beat"][0]["observed"] = save(np.random.default_rng(0).normal(times, 0.3))
    out = run(job, "--threads=1")
    assert np.load(out / "sigma_l.npy")[20, 20, 0] < 0.6
    assert read_result(out)["verdict"].startswith("Converged")
    assert np.median(np.load(out / "trust.npy")) > 0.9


@pytest.mark.parametrize(("place", "amplitude"), [(5, 0.5), (8, 0.6)])
def test_a_stimulus_that_suffices_only_for_the_slow_half_that_it_paces_passes(
    place: float, amplitude: float
) -> None:
    x, _, _ = 0.5 * np.indices(TABLES["grid"]["shape"])
    site = pace((place, 9, 0), radius=1, amplitude=amplitude, pinned=True)
    times = activation(paced(save(np.where(x < 10, 0.4, SIGMA)), site))
    job = fit_job([FIRST], [site], 0.4)
    job["beat"][0]["observed"] = save(np.random.default_rng(0).normal(times, 0.3))
    out = run(job, "--threads=1")
    assert read_result(out)["verdict"].startswith("Converged")
    assert np.median(np.load(out / "trust.npy")) > 0.5


def test_a_scar_on_one_side_does_not_hide_a_weak_site() -> None:
    def job(sigma: Any, amplitude: float, **beat: Any) -> Keys:
        beat["stimulus"] = [
            pace((3, 3, 0), radius=2, pinned=True),
            pace((17.6, 6, 0), radius=0.6, amplitude=amplitude, pinned=True),
        ]
        grid, time = {"shape": x.shape, "spacing": 0.4}, {"duration": 90, "dt": 0.04}
        return sheet(grid=grid, time=time, tissue=paced(sigma)["tissue"], beat=[beat])

    x, y, _ = 0.4 * np.indices((48, 48, 1))
    times = activation(job(save(np.where(np.hypot(x - 16.6, y - 1) < 3, 0.1, 0.4)), 1.5))
    rows = np.stack([x, y, 0 * x, np.random.default_rng(0).normal(times, 0.3)], -1)[::3, ::3]
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 150}
    weak = job(0.15, 0.42, observed=save(rows.reshape(-1, 4))) | {"kind": "fit", "fit": fit}
    assert "Stimulus 1 of beat 0 is too weak" in read_result(run(weak, "--threads=1"))["verdict"]


X, Y, _ = 0.4 * np.indices((48, 48, 1))
APART = np.hypot(X - 12, Y - 10)


def fit_of_small_site(truth: Any, true_amplitude: float, amplitude: float) -> Path:
    def job(sigma: Any, amplitude: float, **beat: Any) -> Keys:
        beat["stimulus"] = [
            pace((3, 3, 0), radius=2, pinned=True),
            pace((12, 10, 0), radius=0.6, amplitude=amplitude, pinned=True),
        ]
        grid, time = {"shape": X.shape, "spacing": 0.4}, {"duration": 60, "dt": 0.04}
        return sheet(grid=grid, time=time, tissue=paced(sigma)["tissue"], beat=[beat])

    seen = np.random.default_rng(0).normal(activation(job(truth, true_amplitude)), 0.5)
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 150}
    keys = job(0.15, amplitude, observed=save(seen)) | {"kind": "fit", "fit": fit}
    return run(keys, "--threads=1")


def test_a_site_that_is_only_a_little_late_is_named() -> None:
    out = fit_of_small_site(0.4, 1.5, 0.8)
    assert "Stimulus 1 of beat 0 is too weak" in read_result(out)["verdict"]
    assert not np.load(out / "trust.npy").any()


def test_a_true_stimulus_that_suffices_only_for_its_basin_passes() -> None:
    out = fit_of_small_site(save(np.minimum(0.16 + 0.03 * APART, 0.4)), 0.35, 0.35)
    assert read_result(out)["verdict"].startswith("Converged")
    assert np.median(np.load(out / "trust.npy")) > 0.9


@pytest.mark.parametrize(("faster", "amplitude"), [(2, 0.2), (6, 0.2)])
def test_a_search_that_its_stimulus_holds_back_has_no_trust(faster: int, amplitude: float) -> None:
    tables: Keys = {"grid": {"shape": (32, 32, 1), "spacing": 0.4}, "time": {"duration": 70}}
    guess = {"sigma_l": 0.25, "sigma_t": 0.15}
    true = {name: faster * value for name, value in guess.items()}
    strong = {"stimulus": [pace((6, 7, 0), radius=1.5, amplitude=1.5)]}
    times = activation(sheet(tissue=true, beat=[strong], **tables))
    weak = {"stimulus": [pace((6, 7, 0), radius=1, amplitude=amplitude, pinned=True)]}
    weak_beat = weak | {"observed": save(np.random.default_rng(0).normal(times, 0.5))}
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 8]}}
    out = run(
        sheet(tissue=guess, beat=[weak_beat], **tables) | {"kind": "fit", "fit": fit}, "--threads=1"
    )
    assert "Stimulus 0 of beat 0" in read_result(out)["verdict"]
    assert not np.load(out / "trust.npy").any()
