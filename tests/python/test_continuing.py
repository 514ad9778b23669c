"""What goes on from a fit takes all that it fitted."""

import json
from pathlib import Path
from typing import Any

import adhex
import numpy as np
import pytest
import xarray
from adhex._simulations import ActivationMaps
from harness import wait_until
from sheet import pace, sheet

SHAPE = (36, 32, 1)
GUESS = {"sigma_l": 0.2, "sigma_t": 0.15, "fibres": [1, 0, 0]}
BOUNDS = {"scale": [0.1, 2], "sigma_l": [0.05, 0.5], "sigma_t": [0.05, 0.5]}
ALL = ("sigma_l", "sigma_t", "fibres")


def heart(*sites: tuple[float, ...], **tissue: Any) -> adhex.Job:
    return adhex.Job(
        sheet(
            grid={"shape": SHAPE, "spacing": 0.25},
            time={"dt": 0.04, "steps": 1200},
            tissue=tissue,
            beat=[{"stimulus": [pace(site)]} for site in sites],
        )
    )


def fit_of(truth: adhex.Job, local: adhex.Cluster, **tissue: Any) -> adhex.Job:
    found, random = local.run(truth), np.random.default_rng(0)
    beats = [
        beat | {"observed": random.normal(found.activation(number), 0.05)}
        for number, beat in enumerate(truth.keys["beat"])
    ]
    return freeing(truth.replace(kind="fit", beat=beats, tissue=tissue), "scale", iterations=6)


def freeing(job: adhex.Job, *names: str, **keys: Any) -> adhex.Job:
    bounds = {name: BOUNDS[name] for name in names if name in BOUNDS}
    job = job.replace(fit={"bounds": None})
    return job.replace(fit={"parameters": names, "bounds": bounds} | keys)


def told(job: adhex.Job, *stimuli: Any) -> adhex.Job:
    return job.replace(beat=[job.keys["beat"][0] | {"stimulus": list(stimuli)}])


@pytest.fixture
def oblique(local: adhex.Cluster) -> adhex.Job:
    truth = heart((2, 2, 0), (7, 2, 0), sigma_l=0.3, sigma_t=0.12, fibres=[1, 0.6, 0])
    return freeing(fit_of(truth, local, **GUESS), *ALL, pinned=True)


@pytest.fixture
def misplaced(local: adhex.Cluster) -> adhex.Job:
    truth = heart((3, 3, 0), sigma_l=0.3, sigma_t=0.3)
    return told(fit_of(truth, local, sigma_l=0.25, sigma_t=0.25), pace((4.2, 3, 0)))


def test_fields_that_are_not_fitted_again_are_taken(local: adhex.Cluster, oblique: Any) -> None:
    first = local.run(oblique)

    def again(*names: str, earlier: Any = first, keep: Any = None, **tissue: Any) -> adhex.Result:
        job = freeing(oblique, *names, continue_from=earlier, iterations=0, keep_own=keep)
        return local.run(job.replace(tissue=tissue))

    misfit = pytest.approx(first.info["misfit"], rel=1e-3)
    for names in ALL[:2], ALL[1:], ALL[2:], ("scale", "fibres"):
        assert again(*names).info["misfit"] == misfit
        assert again(*names, sigma_l=0.25, sigma_t=0.1, fibres=[0, 1, 0]).info["misfit"] == misfit
    assert "takes that fit's fibres" in str(again(*ALL[:2]).info["notes"])
    own = again(*ALL[:2], keep="fibres", fibres=[0, 1, 0])
    assert own.info["misfit"] > 10 * first.info["misfit"]
    assert "fibres" not in own.arrays
    np.testing.assert_allclose(again(*ALL, keep=["velocity_t"])["sigma_t"], GUESS["sigma_t"])
    assert "start on a bound" in str(again("scale", sigma_l=0.1).info["notes"])
    with pytest.raises(adhex.BadInputError, match="keep_own"):
        again("scale", keep=["sigma"])


def test_a_chain_of_fits_loses_no_field(local: adhex.Cluster, oblique: Any, tmp_path: Path) -> None:
    first = last = local.run(oblique)
    for names in ("fibres",), ("sigma_t",), ("scale",), ("scale",), ("sigma_l",):
        last = local.run(freeing(oblique, *names, continue_from=last, iterations=0))
        for name in ALL:
            np.testing.assert_allclose(last[name], first[name], rtol=1e-5, atol=1e-6)

    job = freeing(oblique, "fibres", continue_from=first, iterations=0)
    local.submit(job).write(tmp_path / "second")
    np.testing.assert_array_equal(np.load(tmp_path / "second/sigma_l.npy"), first["sigma_l"])

    as_in_0_3 = json.loads((tmp_path / "second/result.json").read_text())
    as_in_0_3["outputs"].remove("sigma_l")
    (tmp_path / "second/result.json").write_text(json.dumps(as_in_0_3))
    job = job.replace(fit={"continue_from": tmp_path / "second"})
    with pytest.raises(adhex.BadInputError, match=r"that fit took sigma_l from.*keep_own"):
        job.check()
    given = job.replace(tissue={"sigma_l": first["sigma_l"]}, fit={"keep_own": ["sigma_l"]})
    assert local.run(given).info["misfit"] == pytest.approx(first.info["misfit"], rel=1e-3)


def test_a_field_that_the_earlier_fit_did_not_move_starts_from_the_guess(
    local: adhex.Cluster, oblique: Any
) -> None:
    first = local.run(freeing(oblique, "sigma_t", iterations=2))
    for names in ALL, ("scale",):
        again = local.run(freeing(oblique, *names, continue_from=first, iterations=0))
        assert again.info["misfit"] == pytest.approx(first.info["misfit"], rel=1e-3)


def test_a_pinned_site_stays_where_the_earlier_fit_left_it(
    local: adhex.Cluster, misplaced: Any
) -> None:
    first = local.run(misplaced)
    (site,) = first.sources()
    assert site["center"][0] < 3.5
    job = misplaced.replace(fit={"continue_from": first, "pinned": True})
    again = local.run(job)
    assert again.info["history"][0]["loss"] == pytest.approx(first.loss, rel=1e-4)
    assert again.loss < first.loss
    assert again.sources()[0]["center"] == site["center"]
    loss, _ = adhex.value_and_grad(job, cluster=local)(np.stack([first[name] for name in ALL[:2]]))
    assert loss == pytest.approx(first.info["misfit"], rel=1e-9)
    assert "does not take up" in str(told(job, pace((4.1, 3, 0))).check())


def test_sites_follow_their_stimuli_into_another_order(local: adhex.Cluster) -> None:
    truth = heart((2, 2, 0), (2, 6, 0), sigma_l=0.3, sigma_t=0.3)
    truth = truth.replace(
        beat=[{"stimulus": [pace((2, 2, 0)), pace((7, 6, 0))]}, *truth.keys["beat"]]
    )
    job = fit_of(truth, local, sigma_l=0.25, sigma_t=0.25)
    first = local.run(job)
    beats = [beat | {"stimulus": beat["stimulus"][::-1]} for beat in job.keys["beat"]]
    turned = job.replace(beat=[beats[0], beats[2], beats[1]])
    again = local.run(turned.replace(fit={"continue_from": first, "iterations": 0}))
    assert again.sources(0)[0]["center"] == first.sources(0)[1]["center"]
    assert again.info["misfit"] == pytest.approx(first.info["misfit"], rel=1e-3)


def test_no_fit_is_pinned_unasked(local: adhex.Cluster, misplaced: Any) -> None:
    def run(**keys: Any) -> adhex.Result:
        return local.run(misplaced.replace(fit={"iterations": 1} | keys))

    pinned = run(pinned=True)
    assert not pinned.sources()
    assert run(continue_from=pinned).sources()
    assert run(regulariser="smoothness").sources()
    assert run(regulariser="smoothness", screen=False).sources()


def test_a_preview_has_the_sites_of_a_fit_that_ends_there(
    local: adhex.Cluster, oblique: Any
) -> None:
    job = oblique.replace(fit={"pinned": None})
    future = local.submit(job.replace(fit={"iterations": 2, "error_bars": 200}))
    wait_until(lambda: len(future.status()["history"]) == 3)
    preview = future.preview()
    future.stop()
    result = future.result()
    assert preview.sources(1) == result.sources(1)
    assert preview.sources(1)[0]["center"] != preview.sources(1)[0]["first_center"]
    again = local.run(job.replace(fit={"iterations": 0, "continue_from": preview}))
    assert again.info["misfit"] == pytest.approx(preview.info["misfit"], rel=1e-3)


@pytest.mark.parametrize("site", ["given", "found", "entering", "found entering"])
def test_a_function_takes_the_sites_of_the_fit_that_it_continues(
    local: adhex.Cluster, misplaced: Any, site: str
) -> None:
    job = misplaced.replace(fit={"smoothness": 0})
    if "entering" in site:
        wider = heart((-4, -2, 0), sigma_l=0.3, sigma_t=0.3)
        wider = wider.replace(grid={"shape": (60, 48, 1), "origin": (-6, -4, 0)})
        window = local.run(wider).activation()[24:, 16:]
        job = job.replace(beat=[{"observed": window, "stimulus": [pace()]}])
    job = told(job) if "found" in site else job
    with pytest.raises(adhex.BadInputError, match="pinned"):
        adhex.value_and_grad(job, cluster=local)

    found = local.run(job)
    assert ("entrance" in found.sources()[0]) == ("entering" in site)
    job, fields = job.replace(fit={"continue_from": found}), [found[name] for name in ALL[:2]]
    loss, _ = adhex.value_and_grad(job, cluster=local)(np.stack(fields))
    assert loss == pytest.approx(found.info["misfit"], rel=1e-9)
    maps = ActivationMaps(job, ALL[:2], local, None).forward(np.stack(fields))
    np.testing.assert_allclose(maps[0], found.activation(), rtol=1e-9)


@pytest.mark.parametrize("site", ["beside a scar", "moved out"])
def test_a_function_takes_a_found_site_that_did_not_enter(local: adhex.Cluster, site: str) -> None:
    x, y, _ = 0.3 * np.indices((48, 48, 1))
    outside = site == "moved out"
    sigma = np.where(np.hypot(x - 4, y - 4.5) < (0 if outside else 1.8), 0.105, 0.35)
    stimulus = pace((-3, 6, 0)) | {"pinned": False, "speed": 0.5} if outside else pace((1, 1, 0))
    truth = told(heart((1, 1, 0), sigma_l=sigma, sigma_t=sigma), stimulus)
    truth = truth.replace(grid={"shape": x.shape, "spacing": 0.3}, time={"steps": 1750})
    job = told(fit_of(truth, local, sigma_l=0.3, sigma_t=0.3))
    found = local.run(job.replace(fit={"iterations": 12}))
    assert "may enter" in str(found.info["notes"])
    assert "entrance" not in found.sources()[0]
    assert (found.sources()[0]["speed"] is not None) == outside
    misfit = adhex.value_and_grad(job.replace(fit={"continue_from": found}), cluster=local)
    loss, _ = misfit(np.stack([found[name] for name in ALL[:2]]))
    assert loss == pytest.approx(found.info["misfit"], rel=1e-9)


def test_a_velocity_stays_one_on_a_spacing_that_an_image_gives(
    local: adhex.Cluster, misplaced: Any
) -> None:
    bounds = {"velocity_l": [0.3, 0.55], "velocity_t": [0.3, 0.55]}
    job = misplaced.replace(tissue=None, fit=None).replace(
        tissue=dict.fromkeys(bounds, 0.4),
        fit={"parameters": list(bounds), "bounds": bounds, "iterations": 1},
    )
    first = local.run(job)
    first["velocity_t"][18:26, 18:26] = 0  # As in a dense scar.
    times = job.keys["beat"][0]["observed"][::2, ::2, 0]
    places = {
        axis: (axis, 0.5 * np.arange(n), {"units": "mm"})
        for axis, n in zip("xy", times.shape, strict=True)
    }
    job = job.replace(grid=None, accept="all").replace(
        grid={"origin": (0, 0, 0)},
        beat=[job.keys["beat"][0] | {"observed": xarray.DataArray(times, places, ("x", "y"))}],
        fit={"parameters": ["velocity_l"], "bounds": {"velocity_t": None}, "continue_from": first},
    )
    again = local.run(job)
    assert again.info["job"]["spacing"][0] == 0.5
    assert local.run(again.job).digest == again.digest
    first["velocity_t"][18:26, 18:26] = 1e-3
    assert local.run(job.replace(fit={"continue_from": first})).digest == again.digest


def test_a_function_goes_on_from_a_fit_of_velocities(local: adhex.Cluster, misplaced: Any) -> None:
    bounds = {"velocity_l": [0.3, 0.55], "velocity_t": [0.3, 0.55]}
    job = misplaced.replace(tissue=None, fit=None).replace(
        tissue=dict.fromkeys(bounds, 0.4),
        fit={"parameters": list(bounds), "bounds": bounds, "iterations": 2, "smoothness": 0},
    )
    found = local.run(job)
    misfit = adhex.value_and_grad(job.replace(fit={"continue_from": found}), cluster=local)
    loss, _ = misfit(np.stack([found[name] for name in ALL[:2]]))
    assert loss == pytest.approx(found.info["misfit"], rel=1e-9)


def test_what_a_map_held_out_is_an_output(
    local: adhex.Cluster, misplaced: Any, tmp_path: Path
) -> None:
    future = local.submit(misplaced.replace(fit={"held_out": 0.2, "iterations": 0}))
    result = future.result()
    assert set(result.info["outputs"]) == set(result.arrays)
    assert result["held_out_0"].mean() == pytest.approx(0.2, abs=0.06)
    future.write(tmp_path / "fit")
    np.testing.assert_array_equal(np.load(tmp_path / "fit/held_out_0.npy"), result["held_out_0"])
    assert "held_out_0" in json.loads((tmp_path / "fit/result.json").read_text())["outputs"]


def test_a_source_of_an_earlier_release_keeps_its_pulse(
    local: adhex.Cluster, misplaced: Any, tmp_path: Path
) -> None:
    local.submit(misplaced).write(tmp_path / "fit")
    path = tmp_path / "fit/result.json"
    info = json.loads(path.read_text())
    again = misplaced.replace(fit={"continue_from": tmp_path / "fit", "iterations": 0})
    now = local.run(again.replace(kind="forward"))
    (source,) = info["beats"][0]["sources"]
    assert source.pop("pulse") == now.sources()[0]["pulse"] == "contained"

    path.write_text(json.dumps(info))
    before = local.run(again.replace(kind="forward"))
    assert 0 < np.nanmax(abs(before.activation() - now.activation())) < 0.1
    assert "pulse" not in local.run(again).sources()[0]
    for given in source, before.sources()[0]:
        copied = told(again.replace(kind="forward", fit={"keep_own": ["sites"]}), given)
        np.testing.assert_array_equal(local.run(copied).activation(), before.activation())


def test_a_prediction_quotes_its_fits_verdict(local: adhex.Cluster, oblique: Any) -> None:
    fit = local.run(oblique.replace(fit={"iterations": 1}))
    notes = local.run(oblique.replace(kind="forward", fit={"continue_from": fit})).info["notes"]
    assert fit.info["verdict"]
    assert any(fit.info["verdict"] in note for note in notes)


def test_fitted_velocities_carry_over_to_another_cell_model(local: adhex.Cluster) -> None:
    truth = heart((2, 2, 0), velocity_l=0.55, velocity_t=0.55)
    job = fit_of(truth, local, velocity_l=0.5, velocity_t=0.5).replace(fit={"pinned": True})
    fit = local.run(job)
    other = job.replace(
        kind="forward",
        model={"name": "ten-tusscher"},
        time={"dt": None, "steps": None, "duration": 25},
        beat=[{"stimulus": [pace((2, 2, 0), amplitude=80)]}],
        fit={"continue_from": fit},
    )
    far = np.s_[18:32, 16:28]
    times = fit.activation()[far].ravel(), local.run(other).activation()[far].ravel()
    assert np.polyfit(*times, 1)[0] == pytest.approx(1, abs=0.07)


@pytest.mark.parametrize("receivers", [0, 7000])
def test_a_fits_offset_is_reused_for_the_same_values_only(
    local: adhex.Cluster, receivers: int, tmp_path: Path
) -> None:
    """With that many receivers, the keys are too long to be recorded whole."""
    truth = heart((2, 2, 0), sigma_l=0.25, sigma_t=0.12)
    np.save(tmp_path / "late.npy", local.run(truth).activation() + 7)
    beat = truth.keys["beat"][0] | {"observed": str(tmp_path / "late.npy")}
    if receivers:
        beat["receivers"] = (np.random.default_rng(0).random((receivers, 3)) * [7, 7, 0]).tolist()
    job = freeing(truth.replace(kind="fit", beat=[beat]), "sigma_l", iterations=1, pinned=True)
    fit = local.run(job)

    def offset(observed: Any) -> Any:
        beats = [beat | {"observed": observed}]
        later = job.replace(kind="gradient", beat=beats, fit={"continue_from": fit})
        return local.run(later).info["beats"][0]["offset"]

    assert offset(beat["observed"]) == pytest.approx(7, abs=0.1)
    assert offset({"data": beat["observed"], "offset": 0}) == pytest.approx(7, abs=0.1)
    assert offset({"data": beat["observed"], "offset": -7}) == pytest.approx(0, abs=0.1)
