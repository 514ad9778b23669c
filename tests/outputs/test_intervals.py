"""A fit's samples, and the intervals that a prediction makes of them."""

import json
import shutil

import adhex
import numpy as np
import pytest
from harness import adhex as command
from harness import adhex_json

GUESS = {"sigma_l": 0.45, "sigma_t": 0.45}
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.2, 2.5]}, "iterations": 15, "samples": 8}


def paced(x, y):
    return {"stimulus": [{"center": [x, y, 0], "radius": 2, "duration": 2, "amplitude": 0.9}]}


def sheet(tissue=GUESS, beat=None, **keys):
    grid = {"shape": [24, 24, 1], "spacing": 0.5}
    keys = {
        "grid": grid,
        "time": {"duration": 50},
        "tissue": tissue,
        "beat": [beat or paced(10, 3)],
    } | keys
    return adhex.Job({"kind": "forward"} | keys)


def fit_to(local, tissue, guess=GUESS, **fit):
    times = local.run(sheet(tissue, paced(4, 7))).activation()
    beat = paced(4, 7) | {"observed": np.random.default_rng(0).normal(times, 0.3)}
    return sheet(guess, beat, kind="fit", fit=FIT | fit)


def ends(result, name="activation_0"):
    return result[f"{name}_low"], result[f"{name}_high"]


def held(result, true):
    low, high = ends(result)
    return np.mean((low <= true) & (true <= high))


@pytest.fixture(scope="module")
def local():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def fit(local):
    """Of tissue whose fibres it is not told."""
    return local.run(fit_to(local, FIBROUS, samples=True))


FIBROUS = {"sigma_l": 0.66, "sigma_t": 0.3, "fibres": [1, 0.3, 0]}


def test_an_interval_holds_the_times_that_unknown_fibres_make_a_prediction_miss(local, fit):
    true = local.run(sheet(FIBROUS)).activation()
    result = local.run(sheet(fit={"continue_from": fit}))
    error = np.sqrt(np.mean((result.activation() - true) ** 2))
    low, high = ends(result)
    assert error > 1
    assert held(result, true) > 0.8
    assert np.mean(high - low) < 3 * error
    assert np.sqrt(np.mean((result["activation_0_mean"] - true) ** 2)) < error / 2
    assert (low <= result.activation()).all()
    assert (result.activation() <= high).all()


def predicted_from(local, tissue, guess, count):
    """From so many points of one beat. The true times come second."""
    times = local.run(sheet(tissue, paced(4, 7))).activation()
    dice = np.random.default_rng(0)
    x, y = np.unravel_index(dice.permutation(24 * 24)[:count], (24, 24))
    points = np.column_stack([x / 2, y / 2, 0 * x, dice.normal(times[x, y, 0], 0.3)])
    fit = local.run(sheet(guess, paced(4, 7) | {"observed": points}, kind="fit", fit=FIT))
    return local.run(sheet(guess, fit={"continue_from": fit})), local.run(sheet(tissue))


def with_scar(x, y):
    scale = np.where(np.hypot(*(np.indices((24, 24)).T / 2 - [x, y]).T) < 2.5, 0.35, 1)
    return FIBROUS | {name: FIBROUS[name] * scale for name in GUESS}


def test_one_point_gives_wider_intervals_than_many(local):
    one, many = (predicted_from(local, with_scar(8, 8), FIBROUS, count)[0] for count in (1, 86))
    assert np.mean(np.subtract(*ends(one))) < 2.5 * np.mean(np.subtract(*ends(many))) < 0


def test_an_interval_holds_the_times_though_the_given_fibres_are_wrong(local):
    result, truth = predicted_from(local, FIBROUS, FIBROUS | {"fibres": [1, 1.2, 0]}, 12)
    assert held(result, truth.activation()) > 0.8


def test_an_interval_holds_the_times_though_graded_tissue_hides_wrong_fibres(local):
    x, y = np.indices((39, 39, 1))[:2] / 38
    sigma = 0.636 * np.exp(0.586 * x - 0.388 * y)
    true = {"sigma_l": sigma, "sigma_t": sigma / 2.44, "fibres": [0.743, 0.669, 0]}
    guess = {"sigma_l": 0.673, "sigma_t": 0.337, "fibres": [0.09, 0.996, 0]}
    keys = {"grid": {"shape": x.shape, "spacing": 0.5}, "time": {"duration": 70}}
    first, new = paced(15.9, 5.1), paced(1.5, 17.5)
    times, dice = local.run(sheet(true, first, **keys)).activation(), np.random.default_rng(6)
    cells = dice.choice(np.argwhere(np.isfinite(times)), 50, replace=False)
    first["observed"] = np.column_stack([cells / 2, dice.normal(times[tuple(cells.T)], 0.2)])
    fit = local.run(sheet(guess, first, kind="fit", fit=FIT | {"samples": 16}, **keys))
    result = local.run(sheet(guess, new, fit={"continue_from": fit}, **keys))
    assert held(result, local.run(sheet(true, new, **keys)).activation()) > 0.7


def test_an_interval_allows_for_a_slow_region_that_no_point_shows(local):
    result, truth = predicted_from(local, with_scar(8, 4), FIBROUS, 2)
    assert held(result, truth.activation()) > 0.8


def test_a_sample_costs_under_two_thirds_of_the_fit(local):
    plain, sampled = (
        local.run(fit_to(local, with_scar(8, 8), FIBROUS, iterations=30, samples=samples))
        for samples in (False, 8)
    )
    work = [fit.info["effort"]["cell_steps"] for fit in (plain, sampled)]
    assert work[1] < (1 + 8 * 2 / 3) * work[0]


def test_the_samples_explain_the_recording_and_leave_the_prediction_itself_alone(local, fit):
    both = sheet(fit={"continue_from": fit}).replace(beat=[paced(4, 7), paced(10, 3)])
    result = local.run(both)
    own, new = (np.mean(np.subtract(*ends(result, f"activation_{beat}")[::-1])) for beat in (0, 1))
    assert own < new / 2
    plain = local.run(both.replace(fit={"samples": False}))
    assert sorted(plain.arrays) == ["activation_0", "activation_1"]
    np.testing.assert_array_equal(plain.activation(1), result.activation(1))


def test_a_fitted_site_moves_with_the_samples_and_a_given_one_does_not(local, fit):
    site = fit.sources(0)[0]
    cell = (8, 14, 0)
    widths = []
    for center in site["center"], np.add(site["center"], [1e-9, 0, 0]):
        info = json.loads(json.dumps(fit.info))
        for number, sample in enumerate(info["samples"]["list"]):
            sample["sources"][3] += number
        late = adhex.Result(info, fit.arrays)
        beat = {"stimulus": [site | {"center": center}]}
        low, high = ends(local.run(sheet(beat=beat, fit={"continue_from": late})))
        widths.append(high[cell] - low[cell])
    assert widths[0] > 5
    assert widths[1] < 0.5


def test_every_output_has_an_interval_on_another_grid_too(local, fit):
    job = sheet(fit={"continue_from": fit}, signals={"positions": [[5, 5, 20], [20, 0, 9]]})
    job = job.replace(grid={"shape": [29, 29, 1], "spacing": 0.4}, time={"trace_interval": 1})
    result = local.run(job.replace(beat=[paced(10, 3) | {"receivers": [[3, 3, 0]]}]))
    for name in "activation_0", "signals_0", "traces_0":
        low, high = ends(result, name)
        assert ((low <= result[name]) & (result[name] <= high)).all()
        assert (high - low).max() > 0.05 * np.ptp(result[name])


def test_an_end_beyond_the_run_is_nan(local, fit):
    result = local.run(sheet(fit={"continue_from": fit}).replace(time={"duration": 15}))
    low, high = ends(result)
    assert np.isnan(high[np.isnan(result.activation())]).all()
    assert np.isnan(high).sum() > np.isnan(result.activation()).sum() > np.isnan(low).sum() > 0


def test_fitted_fibres_and_error_bars_come_from_the_same_fits(local):
    keys = {"parameters": ["scale", "fibres"], "iterations": 4, "error_bars": True}
    fit = local.run(fit_to(local, FIBROUS, FIBROUS | {"fibres": [1, 0, 0]}, **keys))
    assert (fit["sigma_l_low"] < fit["sigma_l_high"]).all()
    assert not fit["sample_7_turn_x"].any()
    assert 0.02 < np.std([fit[f"sample_{k}_turn_z"] for k in range(8)], axis=0).mean() < 0.5
    result = local.run(sheet(FIBROUS, fit={"continue_from": fit}))
    assert held(result, local.run(sheet(FIBROUS)).activation()) > 0.8


@pytest.mark.parametrize("form", ["npy", "nifti"])
def test_the_command_gives_the_same_intervals_again_from_files(local, fit, tmp_path, form):
    fit.save(tmp_path / "saved")
    command("run", tmp_path / "saved/job.json", "--out", tmp_path / "fit", "--format", form)
    job = tmp_path / "paced.json"
    job.write_text(json.dumps(sheet(fit={"continue_from": "fit"}).keys))
    digest = adhex_json("run", job, "--out", tmp_path / "paced")["digest"]
    assert digest == local.run(sheet(fit={"continue_from": fit})).digest
    assert "the width of its 90% interval" in (tmp_path / "paced/report.html").read_text()
    again = adhex_json("run", tmp_path / "paced/job.json", "--out", tmp_path / "again")
    assert again["digest"] == digest
    alone = command("run", job, "--out", tmp_path / "alone", "--reference")
    assert "a reference run gives no intervals" in alone.stderr


def test_a_damaged_sample_is_refused_by_its_name(fit, tmp_path):
    fit.save(tmp_path / "fit")
    job = sheet(fit={"continue_from": tmp_path / "fit"})
    file = tmp_path / "fit/sample_3_scale_factor.npy"
    np.save(file, -np.load(file))
    with pytest.raises(adhex.BadInputError, match=r"sample_3_scale_factor.*positive"):
        job.check()
    shutil.move(file, tmp_path)
    with pytest.raises(adhex.BadInputError, match=r"there is no .*sample_3_scale_factor"):
        job.check()
    info = json.loads(json.dumps(fit.info))
    info["samples"]["list"][2]["sources"].pop()
    with pytest.raises(adhex.BadInputError, match=r"samples.list\[2\].sources"):
        sheet(fit={"continue_from": adhex.Result(info, fit.arrays)}).check()


def test_a_job_says_why_it_has_no_intervals(local, fit):
    own = local.run(sheet(FIBROUS, fit={"continue_from": fit, "keep_own": ["fibres"]}))
    assert any("don't suit the job's own fibres" in note for note in own.info["notes"])
    plain = local.run(fit_to(local, GUESS, samples=False, iterations=1))
    result = local.run(sheet(fit={"continue_from": plain, "samples": True}))
    assert any("that fit has no samples" in note for note in result.info["notes"])
    assert list(own.arrays) == list(result.arrays) == ["activation_0"]


def test_samples_that_would_claim_too_much_or_make_no_sense_are_refused(local, fit):
    later = {"parameters": ["tau_in"], "bounds": {"tau_in": [0.1, 0.6]}, "continue_from": fit}
    for keys, cause in [
        ({"samples": 3}, "fit.samples.* 8 to 64"),
        ({"samples": "yes"}, "fit.samples"),
        ({"error_bars": 12}, "come from the same fits"),
        (later, "holds the earlier fit's sigma_l fixed"),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            fit_to(local, GUESS, **keys).check()
