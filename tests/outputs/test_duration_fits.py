"""Default fits of `tau_close` to recorded durations."""

import adhex
import nibabel
import numpy as np
import pytest
from brief_beats import sheet, written
from harness import adhex_json, read_result, wait_until

SHAPE, SPACING = (32, 28, 1), 0.4
PLACES = np.moveaxis(np.indices(SHAPE), 0, -1) * SPACING
GUESS = 12
TRUTH = GUESS * (1 + 0.3 * np.sin(PLACES[..., 0] / 3) * np.cos(PLACES[..., 1] / 5))


def wider(kind, **beat):
    grid = {"shape": SHAPE, "spacing": SPACING}
    return sheet(kind, **beat).replace(grid=grid, time={"duration": 105})


def fitted(recording):
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    result = adhex.run(wider("fit", observed_apd=recording).replace(fit=keys))
    assert np.linalg.norm(result["tau_close"] - TRUTH) < np.linalg.norm(GUESS - TRUTH) / 3
    return result


@pytest.fixture
def durations():
    clean = adhex.run(wider("forward", repolarisation=True).replace(model={"tau_close": TRUTH}))
    return np.random.default_rng(0).normal(clean.apd(), 0.3)


def test_a_map_gives_the_planted_field_and_leaves_its_noise(durations):
    (beat,) = fitted(durations).info["beats"]
    assert beat["repolarisation_rms"] == pytest.approx(0.3, rel=0.1)
    assert beat["repolarisation_set_aside"] == []


def test_wrong_annotations_of_electrodes_are_set_aside(durations):
    dice = np.random.default_rng(1)
    rows = dice.choice(np.column_stack([PLACES.reshape(-1, 3), durations.ravel()]), 200, False)
    rows[:6, 3] += [20, -20, 30, -25, 40, 15]
    result = fitted(rows)
    assert result.info["beats"][0]["repolarisation_set_aside"] == [1, 2, 3, 4, 5, 6]
    assert "Set aside as wrongly annotated: 6 points" in result.info["verdict"]


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize("key", ["observed_apd", "observed_repolarisation"])
def test_the_result_lists_each_point_and_what_was_held_out(tmp_path, key, listed):
    truth = adhex.run(wider("forward", repolarisation=True).replace(model={"tau_close": TRUTH}))
    clock = 500
    recorded = truth.apd() if key == "observed_apd" else truth["repolarisation_0"] + clock
    rows = np.column_stack([PLACES.reshape(-1, 3), recorded.ravel()])
    beat = {key: rows if listed else recorded}
    if key == "observed_repolarisation":
        beat["observed"] = truth["activation_0"] + clock
    files = {name: str(tmp_path / f"{name}.npy") for name in beat}
    for name, values in beat.items():
        np.save(files[name], values)
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    job = wider("fit", **files).replace(fit=keys | {"iterations": 1, "held_out": 0.2})
    adhex_json("run", written(job, tmp_path), "--out", tmp_path / "fit")
    (scores,) = read_result(tmp_path / "fit")["beats"]

    table = np.genfromtxt(
        tmp_path / "fit/residuals_repolarisation_0.csv", None, delimiter=",", names=True
    )
    assert table["recorded"] == pytest.approx(recorded.ravel())
    assert table["residual"] == pytest.approx(table["simulated"] - table["recorded"], abs=1e-9)
    for role, name in [("fitted", ""), ("held out", "held_out_")]:
        rms = np.sqrt(np.mean(table["residual"][table["role"] == role] ** 2))
        assert rms == pytest.approx(scores[name + "repolarisation_rms"])
    if not listed and key == "observed_apd":
        held_out = np.load(tmp_path / "fit/held_out_0.npy")
        assert np.array_equal(held_out.ravel(), table["role"] == "held out")


@pytest.mark.parametrize("weighted", [False, True])
@pytest.mark.parametrize("key", ["observed_apd", "observed_repolarisation"])
def test_each_pixel_is_one_electrode(tmp_path, durations, key, weighted):
    pixels, centres = durations[1:30:3, 1:27:3], PLACES[1:30:3, 1:27:3]
    affine = np.diag([3 * SPACING, 3 * SPACING, SPACING, 1])
    affine[:2, 3] = SPACING
    weights = np.random.default_rng(2).uniform(0.5 if weighted else 1, 1, pixels.shape)
    images = {key: pixels} | ({"weights": weights} if weighted else {})
    for name, values in images.items():
        nibabel.save(nibabel.Nifti1Image(values, affine), tmp_path / f"{name}.nii")
    rows = np.column_stack([centres.reshape(-1, 3), pixels.ravel(), weights.ravel()])
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    keys |= {"iterations": 1, "held_out": 0.2}
    of_image, of_table = (
        adhex.run(wider("fit", **beat).replace(fit=keys, grid={"origin": [0, 0, 0]}))
        for beat in ({name: str(tmp_path / f"{name}.nii") for name in images}, {key: rows})
    )
    for score in ("repolarisation_rms", "held_out_repolarisation_rms"):
        expected = of_table.info["beats"][0][score]
        assert of_image.info["beats"][0][score] == pytest.approx(expected, rel=1e-6)
    assert of_image["trust"] == pytest.approx(of_table["trust"], abs=1e-3)


@pytest.mark.parametrize("patch", [{}, {"held_out_patch": 3}])
def test_the_cells_of_held_out_pixels_are_marked(tmp_path, durations, patch):
    pixels = durations[1:30:3, 1:27:3].copy()
    pixels[4, 2:6] = np.nan
    affine = np.diag([3 * SPACING, 3 * SPACING, SPACING, 1])
    affine[:2, 3] = SPACING
    nibabel.save(nibabel.Nifti1Image(pixels, affine), tmp_path / "apd.nii")
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    job = wider("fit", observed_apd=str(tmp_path / "apd.nii")).replace(
        fit=keys | {"iterations": 1, "held_out": 0.3} | patch,
        grid={"origin": [0, 0, 0], "blocks": [2, 2, 1]},
    )
    adhex_json("run", written(job, tmp_path), "--out", tmp_path / "fit")
    table = np.genfromtxt(
        tmp_path / "fit/residuals_repolarisation_0.csv", None, delimiter=",", names=True
    )
    expected = np.zeros(SHAPE)
    for row in table[table["role"] == "held out"]:
        i, j = (round(row[axis] / SPACING) for axis in "xy")
        expected[i - 1 : i + 2, j - 1 : j + 2] = 1
    assert expected.any()
    assert np.array_equal(np.load(tmp_path / "fit/held_out_0.npy"), expected)
    assert np.array_equal(adhex.run(job)["held_out_0"], expected)


def test_a_fitted_clock_may_not_hide_the_level_of_the_durations(durations):
    times = adhex.run(wider("forward", repolarisation=True)).repolarisation()
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}, "iterations": 1}
    loose = wider("fit", observed_repolarisation=times + 5, offset="fit")
    with pytest.raises(adhex.BadInputError, match="nothing would fix the level of tau_close"):
        adhex.run(loose.replace(fit=keys))

    beats = [*loose.keys["beat"], *wider("fit", observed_apd=durations).keys["beat"]]
    adhex.run(loose.replace(fit=keys, beat=beats))
    of_scale = keys | {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.2]}}
    (beat,) = adhex.run(loose.replace(fit=of_scale)).info["beats"]
    assert beat["offset"] == pytest.approx(5, abs=0.1)


@pytest.mark.parametrize("kind", ["signals", "traces"])
@pytest.mark.parametrize("is_blanked", [False, True])
def test_a_waveform_fixes_the_level_only_if_it_lasts_until_repolarisation(kind, is_blanked):
    places = [[8, 6, 0], [5, 5, 0]]

    def job(of, **beat):
        if kind == "traces":
            return wider(of, receivers=places, **beat)
        signals = {"positions": np.add(places, [0, 0, 1]).tolist()}
        return wider(of, **beat).replace(signals=signals, time={"trace_interval": 1})

    truth = adhex.run(job("forward", repolarisation=True))
    waves = np.array(truth[f"{kind}_0"])
    if is_blanked:
        waves[:, int(waves.shape[1] * (truth.repolarisation().min() - 5) / 105) :] = np.nan
    beat = {f"observed_{kind}": waves, "observed_repolarisation": truth.repolarisation() + 5}
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}, "iterations": 1}
    result = adhex.run(job("fit", offset="fit", **beat).replace(fit=keys))
    assert ("any level of tau_close" in result.info["verdict"]) == is_blanked
    assert result["trust"].max() == 0 if is_blanked else np.median(result["trust"]) > 0.5


LONG_SHAPE = (48, 36, 1)
FROM_PATCH = np.hypot(*(0.3 * np.indices(LONG_SHAPE)[:2].T - [9, 5]).T)


def long_beat(kind, tau_close=150, **beat):
    return sheet(kind, **beat).replace(
        grid={"shape": LONG_SHAPE, "spacing": 0.3, "blocks": [1, 1, 1]},
        time={"duration": 400},
        model={"tau_close": tau_close},
    )


def loose_fit(tau_close, end, noise=0.02, iterations=1, lead_in=0, **signals):
    """Of a strand that takes 130 ms to activate. Its last spike comes as the guess repolarises."""
    keys = {
        "grid": {"shape": [120, 3, 1], "spacing": 0.3},
        "tissue": {"sigma_l": 0.1, "sigma_t": 0.1},
        "signals": {"positions": [[x, 0.3, 1] for x in (5, 11, 18, 24, 29, 34)], **signals},
        "time": {"duration": 420, "trace_interval": 1},
    }
    truth = adhex.run(long_beat("forward", tau_close, repolarisation=True).replace(**keys))
    dice = np.random.default_rng(0)
    waves = np.pad(truth.signals(), [(0, 0), (lead_in, 0)])[:, : truth.signals().shape[1]]
    waves = dice.normal(waves, noise * abs(waves).max())
    waves[:, end:] = np.nan
    times = dice.normal(truth.repolarisation() + 30, 2)
    job = long_beat("fit", 70, offset="fit", observed_signals=waves, observed_repolarisation=times)
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [30, 160]}, "pinned": True}
    return adhex.run(job.replace(fit=fit | {"iterations": iterations}, **keys))


@pytest.mark.parametrize("tau_close", [45, 70, 125])
def test_t_waves_give_the_level_that_a_fitted_clock_hides(tau_close):
    result = loose_fit(tau_close, 420)
    assert np.median(result["tau_close"]) == pytest.approx(tau_close, rel=0.1)
    assert "any level of tau_close" not in result.info["verdict"]
    assert np.median(result["trust"]) > 0.5


def test_t_waves_on_another_clock_give_that_level_too():
    result = loose_fit(70, 420, iterations=12, lead_in=25)
    assert result.info["beats"][0]["signal_offset"] == pytest.approx(25, abs=1)
    assert np.median(result["tau_close"]) == pytest.approx(70, rel=0.1)
    assert np.median(result["trust"]) > 0.5


def test_a_late_spike_does_not_pass_for_the_t_wave():
    result = loose_fit(125, 200)
    assert "any level of tau_close" in result.info["verdict"]
    assert result["trust"].max() == 0


@pytest.mark.parametrize(
    ("beat", "fit", "weight"),
    [
        ({}, {}, 1),
        ({}, {"smoothness": 0}, 1),
        ({}, {"regions": np.ones(SHAPE)}, 1),
        ({"repolarisation_weight": 2}, {}, 2),
    ],
)
def test_a_fit_and_its_function_weigh_durations_alike(durations, beat, fit, weight):
    recorded = {"observed": adhex.run(wider("forward")).activation(), "observed_apd": durations + 3}
    bounds = {"tau_close": [4, 30], "scale": [0.5, 1.5]}
    keys = {"parameters": list(bounds), "bounds": bounds, "iterations": 1, "screen": False}
    keys |= fit | {"pinned": True}
    job = wider("fit", offset=0, **recorded, **beat).replace(fit=keys)
    stated = wider("gradient", repolarisation_weight=weight, **recorded).replace(fit=keys)
    misfit = pytest.approx(adhex.run(stated).loss, rel=1e-3)
    result = adhex.run(job)
    assert result.info["history"][0]["misfit"] == misfit
    assert adhex.value_and_grad(job, ["sigma_l"])([job.keys["tissue"]["sigma_l"]])[0] == misfit
    again = adhex.run(job.replace(kind="gradient", fit={"continue_from": result}))
    assert again.loss == pytest.approx(result.info["history"][-1]["misfit"], rel=1e-3)


@pytest.mark.parametrize("stated", [{}, {"repolarisation_weight": 0.1}])
def test_only_a_stated_weight_allows_durations_more_noise(stated):
    truth = adhex.run(wider("forward", repolarisation=True))
    dice = np.random.default_rng(0)
    times, apd = dice.normal(truth.activation(), 1), dice.normal(truth.apd(), 3)
    bounds = {"tau_close": [4, 30], "scale": [0.5, 1.5]}
    keys = {"parameters": list(bounds), "bounds": bounds, "iterations": 1, "noise": 1}
    result = adhex.run(wider("fit", observed=times, observed_apd=apd, **stated).replace(fit=keys))
    assert ("in the repolarisation, the residual is" in result.info["verdict"]) == (not stated)


@pytest.mark.parametrize("in_patch", [75.0, 150.0])
def test_a_flattened_patch_has_half_the_trust(in_patch):
    patch = FROM_PATCH < 1.5
    truth = adhex.run(long_beat("forward", np.where(patch, in_patch, 150), repolarisation=True))
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "iterations": 20}
    apd = np.random.default_rng(0).normal(truth.apd(), 2)
    result = adhex.run(long_beat("fit", observed_apd=apd).replace(fit=keys))
    is_flattened = np.median(result["tau_close"][patch]) > 1.4 * in_patch
    assert is_flattened == (in_patch < 150)
    assert ("may have flattened" in result.info["verdict"]) == is_flattened
    assert (result["trust"][patch].max() < 0.5) == is_flattened
    assert np.median(result["trust"][FROM_PATCH > 6]) > 0.8


PATCH = np.hypot(PLACES[..., 0] - 8, PLACES[..., 1] - 5) < 2.5
BOTH = {"parameters": ["tau_close", "scale"], "bounds": {"tau_close": [4, 30], "scale": [0.1, 2]}}


def short_patch(**keys):
    job = wider("forward", repolarisation=True).replace(**keys)
    return adhex.run(job.replace(model={"tau_close": np.where(PATCH, 7.0, GUESS)}))


@pytest.mark.parametrize(
    ("front", "weight"), [("observed", {"repolarisation_weight": 4}), ("observed_signals", {})]
)
def test_short_durations_make_no_slow_tissue(front, weight):
    places = [[x, y, 1] for x in (2, 6, 10) for y in (2, 5, 9)]
    keys = {"signals": {"positions": places}, "time": {"trace_interval": 1}}
    truth, dice = short_patch(**keys), np.random.default_rng(0)
    fronts = {
        "observed": dice.normal(truth.activation(), 1),
        "observed_signals": dice.normal(truth.signals(), 0.3 * truth.signals().std()),
    }
    beat = {"observed_apd": dice.normal(truth.apd(), 0.5), front: fronts[front]} | weight
    job = wider("fit", **beat).replace(fit=BOTH | {"iterations": 20, "pinned": True}, **keys)
    result = adhex.run(job)
    scale = result["sigma_l"] / job.keys["tissue"]["sigma_l"]
    assert np.median(scale[PATCH]) == pytest.approx(1, abs=0.1)
    assert np.median(result["tau_close"][PATCH]) < 0.8 * GUESS


def test_short_durations_make_no_slow_tissue_in_a_long_beat_with_every_default():
    patch = FROM_PATCH < 3
    truth = adhex.run(long_beat("forward", np.where(patch, 75.0, 150), repolarisation=True))
    dice = np.random.default_rng(0)
    apd, times = dice.normal(truth.apd(), 2), dice.normal(truth.activation(), 2)
    bounds = {"tau_close": [50, 300], "scale": [0.1, 2]}
    keys = {"parameters": list(bounds), "bounds": bounds}
    job = long_beat("fit", observed_apd=apd, observed=times).replace(fit=keys)
    scale = adhex.run(job)["sigma_l"] / job.keys["tissue"]["sigma_l"]
    assert np.median(scale[patch]) == pytest.approx(1, abs=0.12)


def test_a_narrow_patch_has_half_the_trust_though_few_points_leave_no_sign_of_it():
    patch = FROM_PATCH < 1.5
    truth = adhex.run(long_beat("forward", np.where(patch, 75.0, 150), repolarisation=True))
    dice = np.random.default_rng(0)
    cells = dice.choice(np.argwhere(FROM_PATCH >= 0), 100, replace=False)
    rows = np.column_stack([0.3 * cells, dice.normal(truth.apd()[tuple(cells.T)], 2)])
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "iterations": 15}
    result = adhex.run(long_beat("fit", observed_apd=rows).replace(fit=keys))
    assert result["trust"][patch].max() < 0.5 < np.median(result["trust"][FROM_PATCH > 6])


def test_a_second_search_restores_the_contrast_and_reports_the_true_misfit():
    apd = np.random.default_rng(0).normal(short_patch().apd(), 1)
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    job = wider("fit", observed_apd=apd).replace(fit=keys)
    result = adhex.run(job)
    history = result.info["history"]
    first = [row for row in history if "search" not in row][-1]
    assert history[-1]["search"] == "result"
    assert history[-1]["misfit"] < 0.98 * first["misfit"]
    assert {row["weight"] for row in history if row.get("search") == "contrast"} == {
        first["weight"]
    }
    assert history[-1]["misfit"] == pytest.approx(np.mean((result.apd() - apd) ** 2) / 2, rel=1e-5)


def long_search(folder):
    """A job file with two beats, whose fit makes every kind of search."""
    keys = {
        "grid": {"shape": [12, 10, 1], "spacing": 0.4, "blocks": [2, 1, 1]},
        "signals": {"positions": [[1, 3, 1], [4, 2, 1]]},
        "time": {"dt": 0.1, "duration": 60, "trace_interval": 1},
    }
    truth = adhex.run(sheet(repolarisation=True).replace(**keys))
    dice = np.random.default_rng(0)
    late = dice.normal(truth.repolarisation() + 5, 1)
    arrays = {
        "signals": dice.normal(truth.signals(), 0.05 * truth.signals().std()),
        "map": late,
        "rows": np.column_stack([PLACES[:12, :10].reshape(-1, 3), late.ravel()])[::2],
    }
    for name, values in arrays.items():
        np.save(folder / f"{name}.npy", values)
    (beat,) = sheet(observed_signals="signals.npy", offset="fit").keys["beat"]
    beats = [beat | {"observed_repolarisation": f"{name}.npy"} for name in ("map", "rows")]
    job = sheet("fit").replace(beat=beats, fit=BOTH | {"iterations": 16}, **keys)
    return written(job.replace(model={"tau_close": 8}, resources={"save_every": 400}), folder)


def await_search(cluster, job_id, calm, search):
    """The job's status, once it has made the first iteration of that search."""
    rows = [row.get("search") for row in calm["history"]].index(search) + 1
    wait_until(lambda: len(cluster.json("status", job_id)["history"]) >= rows)
    return cluster.json("status", job_id)


def test_a_crash_in_any_search_changes_no_bit(cluster, tmp_path):
    job = long_search(tmp_path)
    calm = cluster.result(cluster.submit(job), tmp_path / "calm")
    job_id = cluster.submit(job)
    for search in ("conduction", "recovery", "contrast"):
        await_search(cluster, job_id, calm, search)
        cluster.cut_power()
        adhex_json("cluster", "up", "--dir", cluster.folder)
    crashed = cluster.result(job_id, tmp_path / "crashed")
    assert crashed["recoveries"]
    for name in ("digest", "history", "receipt", "verdict"):
        assert crashed[name] == calm[name]

    job_id = cluster.submit(job)
    await_search(cluster, job_id, calm, "conduction")
    cluster.run("stop", job_id)
    stopped = cluster.result(job_id, tmp_path / "stopped")
    assert stopped["verdict"].startswith("Stopped on request")
    assert stopped["history"][-1]["misfit"] == pytest.approx(stopped["misfit"])


def test_noisy_durations_leave_the_fields_flat():
    shape = (48, 36, 1)

    def job(kind, **beat):
        return sheet(kind, **beat).replace(
            grid={"shape": shape, "spacing": 0.3, "blocks": [1, 1, 1]},
            time={"duration": 400},
            model={"tau_close": 150},
        )

    truth = adhex.run(job("forward", repolarisation=True))
    dice = np.random.default_rng(0)
    cells = np.unravel_index(dice.choice(np.prod(shape), 200, replace=False), shape)
    apd, times = (
        np.column_stack([0.3 * np.transpose(cells), dice.normal(values[cells], noise)])
        for values, noise in ((truth.apd(), 7), (truth.activation(), 1))
    )
    bounds = {"tau_close": [50, 300], "scale": [0.1, 2]}
    keys = {"parameters": list(bounds), "bounds": bounds}
    result = adhex.run(job("fit", observed_apd=apd, observed=times).replace(fit=keys))
    assert np.abs(result["tau_close"] / 150 - 1).max() < 0.05
