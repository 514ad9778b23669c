"""A fit says where its data fix the field, and on request within what."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import LastingCluster, adhex, lasting_cluster, read_result, wait_until
from scipy import ndimage
from sheet import Array, Keys, activation, fitted, pace, run, save, scored, sheet, write

GRID: Keys = {"shape": (36, 32, 1), "spacing": 0.5, "blocks": (2, 2, 1)}
TABLES: Keys = {"grid": GRID, "time": {"duration": 60, "dt": 0.08}}
SIGMA = 0.5


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def tissue(sigma: Any) -> Keys:
    return {"sigma_l": sigma, "sigma_t": sigma}


def planted(seed: int, **beat: Any) -> tuple[Array, Array]:
    """A smooth field, and its times with noise."""
    random = np.random.default_rng(seed)
    level = ndimage.gaussian_filter(random.normal(size=(36, 32, 1)), 4, mode="wrap")
    truth = SIGMA * np.exp(0.2 * (level - level.mean()) / level.std())
    job = sheet(tissue=tissue(save(truth)), beat=[{"stimulus": [pace()]} | beat], **TABLES)
    return truth, activation(job) + random.normal(3, 0.2, truth.shape)


def fit_of(times: Array, beat: Keys | None = None, **fit: Any) -> Keys:
    job = fitted(scored(times, beat, tissue=tissue(0.9 * SIGMA), **TABLES))
    return job | {"fit": job["fit"] | fit}


def arrays(job: Keys) -> dict[str, Array]:
    return {file.stem: np.load(file) for file in run(job, "--threads=1").glob("*.npy")}


def window() -> Array:
    """The front crosses 12 rows on its way to the recorded ones, and 12 after them."""
    times = planted(0)[1]
    times[:12] = times[24:] = np.nan
    return times


@pytest.mark.parametrize("fit", [{}, {"coarse": 2}, {"smoothness": 0.1}], ids=str)
def test_trust_is_high_where_recorded_half_on_the_way_and_none_beyond(fit: Keys) -> None:
    trust = arrays(fit_of(window(), **fit))["trust"]
    assert 0 <= trust.min() <= trust.max() <= 1
    assert np.median(trust[13:22]) > 0.85
    assert 0.25 < trust[2:5, 2:8].mean() < 0.65
    assert trust[32:].max() < 0.1


@pytest.mark.parametrize("iterations", [0, 2])
def test_a_short_fit_has_the_trust_of_its_data(iterations: int) -> None:
    trust = arrays(fit_of(window(), iterations=iterations, noise=0.2))["trust"]
    assert np.median(trust[13:22]) > 0.85
    assert trust[13:22].min() > 0.65
    assert trust[32:].max() < 0.1


@pytest.mark.parametrize("iterations", [3, 50])
def test_a_field_that_no_front_feels_has_no_trust(iterations: int) -> None:
    """A plane front along the fibres says nothing of the conductivity across them."""
    plane = {"stimulus": [{"lo": [0, 0, 0], "hi": [1.5, 99, 9], "duration": 2, "amplitude": 0.5}]}
    times = activation(sheet(tissue=tissue(SIGMA), beat=[plane], **TABLES))
    bounds = {"sigma_l": [0.1, 1], "sigma_t": [0.1, 1]}
    keys = {"parameters": list(bounds), "bounds": bounds, "noise": 0.2, "iterations": iterations}
    found = arrays(fit_of(times, plane, **keys))
    assert np.median(found["trust_sigma_l"]) > 0.8
    assert np.median(found["trust_sigma_t"]) < 0.1
    least = np.minimum(found["trust_sigma_l"], found["trust_sigma_t"])
    np.testing.assert_array_equal(found["trust"], least)


def test_a_region_has_one_trust_and_one_error_bar() -> None:
    labels = np.indices((36, 32, 1))[0] // 14
    found = arrays(fit_of(window(), regions=save(labels), error_bars=4, iterations=200))
    for name in "trust", "sigma_l_low":
        assert all(np.ptp(found[name][labels == label]) == 0 for label in range(3))
    assert found["trust"][20, 0, 0] > 0.9 > 0.1 > found["trust"][35, 0, 0]


def test_a_region_that_is_only_crossed_has_half_and_a_wide_interval() -> None:
    labels = np.digitize(np.indices((36, 32, 1))[0], [12, 24])
    times = planted(0)[1]
    times[12:24] = np.nan
    found = arrays(fit_of(times, regions=save(labels), error_bars=4))
    before, crossed = (0, 0, 0), (18, 0, 0)
    assert found["trust"][before] > 0.9
    assert 0.4 < found["trust"][crossed] <= 0.5
    width = np.log(found["sigma_l_high"] / found["sigma_l_low"])
    assert width[crossed] > 0.35 > width[before]


def test_a_receiver_counts_as_a_point_only_if_it_is_recorded() -> None:
    receivers = {"receivers": [[2, 6, 0], [3, 12, 0]]}
    unrecorded = arrays(fit_of(window(), receivers, iterations=3))["trust"]
    for keys in {"tolerance": 1e-12}, {}:
        plain = arrays(fit_of(window(), iterations=3, **keys))["trust"]
        np.testing.assert_allclose(unrecorded, plain, atol=1e-6)
    truth = sheet(tissue=tissue(SIGMA), beat=[{"stimulus": [pace()]} | receivers], **TABLES)
    traces = np.load(run(truth) / "traces_0.npy")
    traces[1] = np.nan
    beat = receivers | {"observed_traces": save(traces)}
    trust = arrays(fit_of(window(), beat, iterations=3))["trust"]
    assert trust[4, 12, 0] > 0.55 > trust[6, 24, 0]


def electrodes_of_quarters(*cells: tuple[int, int], **fit: Any) -> Keys:
    """Four regions of uniform tissue, and exact times in these cells."""
    x, y, _ = np.indices((36, 32, 1))
    times = activation(sheet(tissue=tissue(SIGMA), **TABLES))
    rows = np.array([[i / 2, j / 2, 0, times[i, j, 0]] for i, j in cells])
    return fit_of(rows, regions=save((x > 17) + 2 * (y > 15)), pinned=True, **fit)


def test_more_regions_than_points_fail_the_verdict_whatever_the_noise() -> None:
    out = run(electrodes_of_quarters((12, 9), (30, 5), (30, 28), noise=0.2), "--threads=1")
    assert "too few points: 3, for 4 values" in read_result(out)["verdict"]
    assert np.load(out / "trust.npy").max() <= 0.5


def test_error_bars_follow_the_given_noise_and_outlast_a_continuation() -> None:
    cells = (12, 9), (6, 12), (30, 5), (5, 28), (30, 28), (24, 20)
    first = run(electrodes_of_quarters(*cells, noise=0.2, error_bars=True), "--threads=1")
    keys = {"noise": 0.2, "error_bars": True, "continue_from": str(first)}
    again = run(electrodes_of_quarters(*cells, **keys), "--threads=1")
    for out in first, again:
        assert np.load(out / "trust.npy").min() > 0.9
        width = np.log(np.load(out / "sigma_l_high.npy") / np.load(out / "sigma_l_low.npy"))
        assert 0.05 < width.min() <= width.max() < 0.6
        assert "narrow" not in read_result(out)["verdict"]
    unknown = run(electrodes_of_quarters(*cells, error_bars=4), "--threads=1")
    assert "too few points are left" in read_result(unknown)["verdict"]


def test_tissue_that_no_beat_activates_has_no_trust_and_no_coarse_grid_joins_it() -> None:
    mask, patch = np.ones((36, 32, 1), bool), np.s_[16:24, 14:22]
    mask[15:25, 13:23] = False
    mask[patch] = True
    grid = GRID | {"mask": save(mask)}
    job = fit_of(activation(sheet(tissue=tissue(SIGMA), **TABLES | {"grid": grid})), coarse=2)
    out = run(job | {"grid": grid}, "--threads=1")
    assert read_result(out)["history"][-1]["coarse_evaluations"] == 0
    assert any("the mask parts" in note for note in read_result(out)["notes"])
    assert not np.load(out / "trust.npy")[patch].any()


def test_nine_in_ten_intervals_hold_the_truth() -> None:
    """And they are no wider than that needs."""
    ratios = []
    for seed in range(100, 106):
        truth, times = planted(seed)
        found = arrays(fit_of(times, error_bars=4) | {"grid": GRID | {"blocks": (1, 1, 1)}})
        half_width = np.log(found["sigma_l_high"] / found["sigma_l_low"]) / 2
        ratios.append(abs(np.log(found["sigma_l"] / truth)) / half_width)
    assert 0.85 <= np.mean(np.less(ratios, 1)) <= 0.95


def test_error_bars_change_nothing_else_and_are_wide_where_nothing_is_seen() -> None:
    plain, barred = arrays(fit_of(window())), arrays(fit_of(window(), error_bars=4))
    for name, values in plain.items():
        np.testing.assert_array_equal(barred[name], values)
    for name in "sigma_l", "sigma_t", "velocity_l", "velocity_t":
        assert (barred[f"{name}_low"] < barred[name]).all()
        assert (barred[name] < barred[f"{name}_high"]).all()
    width = np.log(barred["sigma_l_high"] / barred["sigma_l_low"])
    assert width[32:].mean() > 1.5 * width[13:22].mean()


def test_a_fit_that_is_cut_short_says_that_its_error_bars_are_too_narrow() -> None:
    for iterations in 3, 50:
        job = fit_of(planted(0)[1], error_bars=4, iterations=iterations)
        out = run(job | {"grid": GRID | {"blocks": (1, 1, 1)}}, "--threads=1")
        assert ("too narrow" in read_result(out)["verdict"]) == (iterations == 3)


def test_error_bars_that_cannot_be_had_are_refused() -> None:
    def message(**fit: Any) -> str:
        return adhex("check", write(fit_of(window(), **fit)), code=2).stderr

    assert "fit.error_bars" in message(error_bars=1)
    assert "fibres have no error bars" in message(error_bars=True, parameters=["fibres"], bounds={})


def await_ensemble(cluster: LastingCluster, job_id: str, calm: Any) -> Any:
    """The job's status, once it is well past its own search."""
    searched = calm["history"][-1]["evaluations"]

    def status() -> Any:
        now = cluster.json("status", job_id)
        assert now["state"] != "done"
        return now if (now.get("evaluation") or 0) > 2 * searched else None

    return wait_until(status)


@pytest.fixture
def five(tmp_path: Path) -> Iterator[LastingCluster]:
    with lasting_cluster(tmp_path / "cluster", nodes=5) as running:
        yield running


def test_an_ensemble_outlasts_a_killed_node_and_a_stop_gives_the_fit(five: LastingCluster) -> None:
    job = fit_of(window(), error_bars=30, iterations=8)
    calm = read_result(run(job, "--threads=1"))
    job_id = five.submit(Path(write(job)))
    victim = await_ensemble(five, job_id, calm)["nodes"][0]
    five.signal(victim)
    result = five.result(job_id, Path("killed"))
    five.restart(victim)
    assert result["recoveries"]
    assert (result["digest"], result["receipt"]) == (calm["digest"], calm["receipt"])

    job_id = five.submit(Path(write(job | {"fit": job["fit"] | {"error_bars": 200}})))
    await_ensemble(five, job_id, calm)
    five.run("result", job_id, "--preview", "--out", "preview")
    five.run("stop", job_id)
    stopped = five.result(job_id, Path("stopped"))
    assert "before it had error bars" in stopped["verdict"]
    plain = run(job | {"fit": job["fit"] | {"error_bars": False}}, "--threads=1")
    assert stopped["digest"] == read_result(plain)["digest"]
    np.testing.assert_array_equal(np.load("preview/sigma_l.npy"), np.load(plain / "sigma_l.npy"))


def test_the_report_summarises_each_field_by_its_own_trust() -> None:
    plane = {"stimulus": [{"lo": [0, 0, 0], "hi": [1.5, 99, 9], "duration": 2, "amplitude": 0.5}]}
    times = activation(sheet(tissue=tissue(SIGMA), beat=[plane], **TABLES))
    bounds = {"sigma_l": [0.1, 1], "sigma_t": [0.1, 1]}
    job = fit_of(times, plane, parameters=list(bounds), bounds=bounds, noise=0.2)
    text = re.sub(r"<[^>]*>", " ", (run(job, "--threads=1") / "report.html").read_text())
    along, across = (int(re.findall(rf"{name}, S/m[^%]*?(\d+)%", text)[0]) for name in bounds)
    assert along > 90 > 10 > across


def both_conductivities(*sites: tuple[float, float], **fit: Any) -> dict[str, Array]:
    """A fit of `sigma_l` and `sigma_t` to a noisy map from each site."""
    tables = TABLES | {"tissue": {"sigma_l": SIGMA, "sigma_t": 0.25}}
    beats = [{"stimulus": [pace((x, y, 0))]} for x, y in sites]
    maps = arrays(sheet(beat=beats, **tables))
    for number, beat in enumerate(beats):
        noise = np.random.default_rng(number).normal(0, 0.2, (36, 32, 1))
        beat["observed"] = save(maps[f"activation_{number}"] + noise)  # type: ignore[assignment]
    bounds = {"sigma_l": [0.1, 1], "sigma_t": [0.1, 1]}
    table = {"parameters": list(bounds), "bounds": bounds} | fit
    return arrays(sheet(kind="fit", beat=beats, fit=table, **tables))


@pytest.mark.parametrize("fit", [{}, {"coarse": 2}], ids=str)
@pytest.mark.parametrize("sites", [[(1, 1)], [(1, 1), (1.5, 1)]], ids=["one", "two alike"])
def test_one_direction_settles_only_the_conductivity_along_it(sites: Any, fit: Keys) -> None:
    found = both_conductivities(*sites, **fit)
    along, across = np.s_[20:32, 1:4], np.s_[1:4, 18:28]
    assert found["trust_sigma_l"][along].mean() > 0.7 > 0.3 > found["trust_sigma_l"][across].mean()
    assert found["trust_sigma_t"][across].mean() > 0.7 > 0.3 > found["trust_sigma_t"][along].mean()
    assert np.median(found["trust"]) < 0.4


@pytest.mark.parametrize("fit", [{}, {"coarse": 2}], ids=str)
def test_beats_that_cross_settle_both_conductivities(fit: Keys) -> None:
    assert np.median(both_conductivities((1, 8), (9, 1), (16, 14), **fit)["trust"]) > 0.8


def test_one_front_that_bends_within_a_region_settles_both_of_its_conductivities() -> None:
    assert both_conductivities((1, 1), regions=save(np.ones((36, 32, 1))))["trust"].min() > 0.9


def test_no_beats_tell_two_fields_with_one_effect_apart() -> None:
    bounds = {"scale": [0.5, 2], "tau_in": [0.2, 0.45]}
    found = both_conductivities((1, 8), (9, 1), parameters=list(bounds), bounds=bounds)
    assert np.median(found["trust"]) < 0.5


@pytest.mark.parametrize(("fields", "count"), [(["sigma_l", "sigma_t"], 200), (["sigma_t"], 60)])
def test_small_regions_have_no_more_trust_than_their_errors_allow(fields: Any, count: int) -> None:
    random = np.random.default_rng(0)
    i, j, _ = np.indices((36, 32, 1))
    labels = i // 6 * 6 + j // 6
    guess = {"sigma_l": SIGMA, "sigma_t": 0.25}
    truth = {name: guess[name] * np.exp(random.normal(0, 0.2, 36))[labels] for name in fields}
    times = activation(sheet(tissue=guess | {k: save(v) for k, v in truth.items()}, **TABLES))
    cells = np.unravel_index(random.choice(times.size, count, replace=False), times.shape)
    rows = np.column_stack([0.5 * np.transpose(cells), random.normal(times[cells], 0.2)])
    bounds = {name: [guess[name] / 3, 2 * guess[name]] for name in fields}
    table = {"parameters": fields, "bounds": bounds, "regions": save(labels), "noise": 0.2}
    found = arrays(scored(rows, tissue=guess, kind="fit", fit=table, **TABLES))
    for name in fields:
        trust = found[f"trust_{name}" if len(fields) > 1 else "trust"]
        # Where a change of 0.5 is s deviations, the trust is s^2 / (1 + s^2).
        deviations = np.log(found[name] / truth[name]) * np.sqrt(trust / (1 - trust)) / 0.5
        assert np.sqrt(np.mean(deviations[trust > 0.5] ** 2)) < 1.5
