"""A fit's predicted map: its errors where nothing was recorded, its intervals, and its bits."""

import json

import adhex
import numpy as np
import pytest
from harness import adhex as command
from harness import adhex_json
from scipy.interpolate import RBFInterpolator
from scipy.ndimage import gaussian_filter

SHAPE, SPACING = (32, 32, 1), 0.5
PLACES = np.moveaxis(np.indices(SHAPE), 0, -1) * SPACING
PACED = {"stimulus": [{"center": [3, 2, 0], "radius": 2, "duration": 2, "amplitude": 0.9}]}
NAMES = ("predicted_0", "predicted_0_low", "predicted_0_high")
NOISE = 0.3


def sheet(sigma, beat=PACED, **keys):
    grid, tissue = {"shape": SHAPE, "spacing": SPACING}, {"sigma_l": sigma, "sigma_t": sigma}
    whole = {"kind": "forward", "grid": grid, "time": {"duration": 110}, "tissue": tissue}
    return adhex.Job(whole | {"beat": [beat]} | keys)


def fit_to(observed, beat=None, **fit):
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.25, 2]}, "iterations": 12} | fit
    return sheet(0.45, PACED | {"observed": observed} | (beat or {}), kind="fit", fit=fit)


def true_times(local, depth):
    """With a scar that keeps `depth` of the conductivity, and on a clock of their own."""
    inside = np.clip((5.5 - np.linalg.norm(PLACES - [9, 9, 0], axis=-1)) / 2, 0, 1)
    return local.run(sheet(0.45 * depth**inside)).activation() + 500


def electrodes(times, count, seed):
    random = np.random.default_rng(seed)
    rows = np.column_stack([PLACES.reshape(-1, 3), random.normal(times.ravel(), NOISE)])
    return random.choice(rows[np.isfinite(rows[:, 3])], count, replace=False)


def interpolated(rows):
    spline = RBFInterpolator(rows[:, :2], rows[:, 3], smoothing=0.1)
    return spline(PLACES.reshape(-1, 3)[:, :2]).reshape(SHAPE)


def rms(values):
    return np.sqrt(np.nanmean(np.square(values)))


def scores(result):
    return result.info["beats"][0]["predicted"]


@pytest.fixture(scope="module")
def local():
    with adhex.Cluster(nodes=2, threads=1) as running:
        yield running


@pytest.fixture(scope="module")
def scarred(local):
    return true_times(local, 0.4)


def test_few_electrodes_give_a_better_map_than_interpolation(local, scarred):
    errors, covered = [], []
    for seed in range(3):
        rows = electrodes(scarred, 20, seed)
        fit = local.submit(fit_to(rows)).result(arrays=NAMES)
        times, low, high = (fit[name] for name in NAMES)
        errors.append([rms(times - scarred), rms(interpolated(rows) - scarred)])
        again = np.random.default_rng(seed).normal(scarred, NOISE)
        covered.append(np.mean((low <= again) & (again <= high)))
    own, rival = np.mean(errors, 0)
    assert own < 0.9 * rival
    assert 0.8 < np.mean(covered) < 0.99


def test_an_infarct_beyond_the_bounds_is_interpolated(local):
    """The fit sets its points aside, or can't match them."""
    truth = true_times(local, 0.02)
    rows = electrodes(truth, 200, 0)
    fit = local.run(fit_to(rows))
    rival = rms(interpolated(rows) - truth)
    assert rms(fit.activation() + fit.info["beats"][0]["offset"] - truth) > 2 * rival
    assert rms(fit["predicted_0"] - truth) < 1.15 * rival
    assert scores(fit)["taken_back"] == len(fit.info["beats"][0]["set_aside"]) > 0


def test_wrong_annotations_and_held_out_points_do_not_move_the_map(local, scarred):
    rows = electrodes(scarred, 200, 1)
    rows[10:200:40, 3] += 25
    fit = local.run(fit_to(rows))
    assert scores(fit)["taken_back"] == 0
    assert rms(fit["predicted_0"] - scarred) < NOISE

    recorded = np.random.default_rng(2).normal(scarred, NOISE)
    fit = local.run(fit_to(recorded, held_out=0.3))
    out = fit["held_out_0"] == 1
    found = scores(fit)["held_out"]
    assert found["points"] == out.sum()
    assert found["map_rms"] == pytest.approx(rms((fit["predicted_0"] - recorded)[out]))
    inside = (fit["predicted_0_low"] <= recorded) & (recorded <= fit["predicted_0_high"])
    assert found["covered"] == pytest.approx(inside[out].mean())
    assert 0.8 < found["covered"] < 0.97
    moved = local.run(fit_to(recorded + 0.25 * out, held_out=0.3))
    np.testing.assert_allclose(moved["predicted_0"], fit["predicted_0"], atol=0.02)


def test_times_at_the_stimulus_count_in_the_map(local, scarred):
    """The fit leaves them out."""
    bump = 2 * np.exp(-np.sum((PLACES - [3, 2, 0]) ** 2, axis=-1) / 2)
    fit = local.run(fit_to(scarred + bump, iterations=3))
    assert fit["predicted_0"][6, 4, 0] == pytest.approx(scarred[6, 4, 0] + 2, abs=0.3)


def test_shared_noise_goes_into_the_map_and_not_into_the_field(local):
    noise = gaussian_filter(np.random.default_rng(0).normal(size=SHAPE), 1.2, mode="wrap")
    recorded = true_times(local, 1) + 0.5 * noise / noise.std()
    fit = local.run(fit_to(recorded, iterations=40))
    least = min(row["weight"] for row in fit.info["history"])
    as_if_independent = local.run(fit_to(recorded, iterations=20, smoothness=least))
    assert rms(fit["sigma_l"] - 0.45) < 0.6 * rms(as_if_independent["sigma_l"] - 0.45)
    assert rms(fit["predicted_0"] - recorded) < 0.1


def test_the_command_and_python_give_the_same_bits(local, scarred, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    fit = local.run(fit_to(electrodes(scarred, 150, 3), iterations=3, held_out=0.2))
    fit.save("saved")
    monkeypatch.setenv("ADHEX_VECTORS", "avx2")
    printed = adhex_json("run", "saved/job.json", "--out", "out", "--threads", "3")
    for name in NAMES:
        np.testing.assert_array_equal(np.load(f"out/{name}.npy"), fit[name])
    written = json.loads((tmp_path / "out/result.json").read_text())
    assert printed["beats"][0]["predicted"] == written["beats"][0]["predicted"] == scores(fit)
    report = (tmp_path / "out/report.html").read_text()
    for errors in scores(fit)["held_out"], scores(fit)["cross_validated"]:
        assert f"{errors['map_rms']:.3g}</td><td>{errors['interpolation_rms']:.3g}" in report
    command("run", "saved/job.json", "--out", "images", "--format", "nifti")
    assert (tmp_path / "images/predicted_0_high.nii").exists()


def test_a_fit_holds_only_the_arrays_that_are_asked_for(local, scarred):
    """An end of the predicted map's intervals is made of the fitted tissue and its times."""
    future = local.submit(fit_to(scarred, iterations=1, held_out=0.2))
    whole = future.result()
    assert {"velocity_l", "trust", "held_out_0", *NAMES} < whole.arrays.keys()
    for name, values in whole.arrays.items():
        part = future.result(arrays=[name])
        np.testing.assert_array_equal(part[name], values)
        sources = {"sigma_l", "sigma_t", "activation_0"} if name in NAMES else set()
        assert set(part.info["outputs"]) == {name} | sources


@pytest.mark.parametrize("case", ["one time", "one place", "one line", "uneven weights"])
def test_points_that_show_little_still_give_a_map(local, scarred, case):
    rows = electrodes(scarred[..., :1] + np.where(PLACES[..., 1] > 6, 0, np.nan), 12, 4)
    if case == "one time":
        rows[:, 3] = 520
    elif case == "one place":
        rows[:, :3] = 8, 8, 0
    elif case == "one line":
        rows[:, 1] = 10
    else:
        rows = np.column_stack([rows, np.geomspace(1e-5, 1, len(rows))])
    fit = local.run(fit_to(rows, iterations=1))
    times, low, high = (fit[name] for name in NAMES)
    assert np.all((low < times) & (times < high) & (abs(times - 520) < 200))


def test_a_large_grid_is_kriged_at_some_of_its_cells(local):
    """A hole in its mask, and cells that no front reaches, have no time."""
    x, y, _ = np.indices((200, 200, 1)) * SPACING
    mask = np.hypot(x - 20, y - 20) > 6
    keys = {
        "grid": {"shape": mask.shape, "mask": mask, "spacing": SPACING},
        "time": {"duration": 120},
    }
    truth = local.run(sheet(0.45, **keys)).activation() + np.sin(x / 9) * np.sin(y / 9)
    cells = np.random.default_rng(0).choice(np.argwhere(np.isfinite(truth)), 120, replace=False)
    rows = np.column_stack([cells * SPACING, truth[tuple(cells.T)]])
    job = fit_to(rows, iterations=0, pinned=True, coarse=False, bounds={"scale": [0.9, 1]})
    fit = local.run(job.replace(**keys))
    np.testing.assert_array_equal(np.isnan(fit["predicted_0"]), np.isnan(fit.activation()))
    assert rms(fit["predicted_0"] - truth) < 0.3 * np.nanstd(fit.activation() - truth)


def test_too_few_points_give_no_map(local, scarred):
    fit = local.run(fit_to(electrodes(scarred, 5, 5), iterations=1))
    assert "predicted_0" not in fit.arrays
    assert "predicted" not in fit.info["beats"][0]


def error_of_fit(fit, truth):
    return rms(fit.activation() + fit.info["beats"][0]["offset"] - truth)


def test_far_from_one_catheter_the_map_is_the_fits(local):
    truth = true_times(local, 0.9)
    for seed in range(3):
        rows = electrodes(
            truth + np.where(abs(PLACES - [11, 5, 0]).max(-1) < 1.2, 0, np.nan), 25, seed
        )
        fit = local.run(fit_to(rows))
        assert rms(fit["predicted_0"] - truth) < 1.5 * error_of_fit(fit, truth) + NOISE


def test_no_time_crosses_a_gap(local):
    """The paced arm has a bump that no tissue gives, so the interpolators earn a share there."""
    x, y = PLACES[..., 0], PLACES[..., 1]
    grid = {"shape": SHAPE, "spacing": SPACING, "mask": (abs(x - 8) > 0.6) | (y > 13)}
    truth = local.run(sheet(0.45, grid=grid)).activation()
    truth = truth + 25 * np.exp(-((x - 3) ** 2 + (y - 8) ** 2) / 4)
    rows = electrodes(truth + np.where((x < 8) | (y > 13), 0, np.nan), 80, 0)
    fit = local.run(fit_to(rows).replace(grid=grid))
    assert scores(fit)["physics"] < 0.9
    beyond = np.where((x > 8) & (y < 9), truth, np.nan)
    assert rms(fit["predicted_0"] - beyond) < error_of_fit(fit, beyond) + 2


def test_neither_a_wrong_time_at_the_stimulus_nor_a_wrong_pair_enters_the_map(local, scarred):
    rows = electrodes(scarred + np.where(PLACES[..., 1] > 5, 0, np.nan), 50, 0)
    paced = [[3, 2, 0, scarred[6, 4, 0] + 10]]
    pair = [[12, 6, 0, scarred[24, 12, 0] + 20], [12.5, 6, 0, scarred[25, 12, 0] - 15]]
    for wrong in paced, pair:
        fit = local.run(fit_to(np.vstack([rows, wrong])))
        assert abs(fit["predicted_0"] - scarred).max() < 4


def test_rows_at_one_place_are_held_out_together(local, scarred):
    fit = local.run(fit_to(np.tile(electrodes(scarred, 40, 0), (3, 1)), held_out=0.3, iterations=2))
    found = scores(fit)["held_out"]
    assert found["points"] % 3 == 0 and found["map_rms"] > 0.8 * NOISE


def test_a_late_pair_comes_back_if_no_point_is_early(local, scarred):
    pair = [[12, 6, 0, scarred[24, 12, 0] + 20], [12.5, 6, 0, scarred[25, 12, 0] + 21]]
    rows = electrodes(scarred + np.where(PLACES[..., 1] > 5, 0, np.nan), 60, 0)
    assert scores(local.run(fit_to(np.vstack([rows, pair]))))["taken_back"] == 2
