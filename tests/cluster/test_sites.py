"""A fit refines, finds and pins its pacing sites, as a user meets it."""

import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, read_result
from sheet import Array, Keys, activation, check, electrodes, fitted, pace, save, sheet, write

SITE = (3.1, 2.6, 0)
STIMULUS_KEYS = ("center", "start", "speed", "radius", "duration", "amplitude")


@pytest.fixture(autouse=True)
def as_a_user(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, doubting: None) -> None:
    monkeypatch.chdir(tmp_path)


def recorded(*stimuli: Keys) -> Array:
    """Of uniform tissue, with noise and on a clock of its own."""
    times = activation(sheet(beat=[{"stimulus": stimuli}]))
    return times + np.random.default_rng(0).normal(30, 0.1, times.shape)


def fit_to(times: Array, beat: Keys, shape: Any = None, **keys: Any) -> Keys:
    job = fitted(sheet(beat=[{"observed": save(times)} | beat]))
    job["grid"] |= {"shape": shape or times.shape, "blocks": [2, 2, 1]}
    job["fit"] |= keys
    return job | {"tissue": {"sigma_l": 0.25, "sigma_t": 0.25}}


def run(job: Keys, nodes: int = 1) -> Any:
    out = Path(tempfile.mkdtemp(dir="."))
    adhex("run", write(job), "--out", out, "--nodes", nodes, "--threads", 1)
    result = read_result(out) | {"folder": out, "times": np.load(out / "activation_0.npy")}
    if job["kind"] == "fit":
        result["error"] = abs(np.load(out / "sigma_l.npy") / 0.2 - 1).max()
    return result


def sources(result: Any) -> Any:
    return result["beats"][0]["sources"]


def miss(source: Any, site: Any) -> float:
    return float(np.linalg.norm(np.subtract(source["center"], site)))


@pytest.mark.parametrize("coarse", [False, 2])
def test_a_misplaced_site_is_refined_unless_it_is_pinned(coarse: Any) -> None:
    times, told = recorded(pace(SITE)), pace((5, 3.5, 0))
    job = fit_to(times, {"stimulus": [told]}, coarse=coarse)
    result = run(job)
    assert (result["history"][-1]["coarse_evaluations"] > 0) == bool(coarse)
    assert result["error"] < 0.1
    assert miss(sources(result)[0], SITE) < 0.1
    assert sources(result)[0]["first_center"] == [5, 3.5, 0]
    assert run(job, nodes=3)["digest"] == result["digest"]

    pinned = run(fit_to(times, {"stimulus": [told | {"pinned": True}]}, iterations=8))
    assert pinned["error"] > 0.5
    assert "sources" not in pinned["beats"][0]
    all_pinned = fit_to(times, {"stimulus": [told]}, iterations=8, pinned=True)
    assert run(all_pinned)["digest"] == pinned["digest"]


@pytest.mark.parametrize("sparse", [False, True])
def test_two_sites_and_their_delay_are_found(sparse: bool) -> None:
    other = (9.4, 7.3, 0)
    times = recorded(pace(SITE), pace(other, start=4))
    result = run(fit_to(electrodes(times, 3, 0) if sparse else times, {}, times.shape))
    first, second = sources(result)
    assert max(miss(first, SITE), miss(second, other)) < 0.15
    assert second["start"] - first["start"] == pytest.approx(4, abs=0.2)
    assert (first["found"], second["found"]) == (True, True)
    assert result["error"] < 0.1


def test_a_found_site_is_wide_enough_for_slow_cells() -> None:
    slow = {"model": {"name": "aliev-panfilov"}, "time": {"duration": 140}}
    times = activation(sheet(beat=[{"stimulus": [pace(SITE)]}]) | slow)
    result = run(fit_to(times, {}, iterations=10) | slow)
    assert result["history"][0]["unreached"] == 0
    assert miss(sources(result)[0], SITE) < 0.15


def test_sites_says_how_many_are_looked_for() -> None:
    times = recorded(pace(SITE), pace((9.4, 7.3, 0), start=4))

    def found(beat: Keys) -> list[bool]:
        return [source["found"] for source in sources(run(fit_to(times, beat, iterations=0)))]

    assert found({"sites": 1}) == [True]
    assert found({"stimulus": [pace(SITE)]}) == [False]
    assert found({"stimulus": [pace(SITE)], "sites": "find"}) == [False, True]
    assert found({"stimulus": [pace(SITE, pinned=True)], "sites": 2}) == [True]


def test_a_found_site_takes_its_start_from_a_known_clock() -> None:
    (source,) = sources(run(fit_to(recorded(pace(SITE, start=7)), {"offset": 30})))
    assert source["start"] == pytest.approx(7, abs=0.3)


@pytest.mark.parametrize("beat", [{}, {"stimulus": [pace((0, 0, 0))]}], ids=["found", "guessed"])
def test_a_front_enters_from_outside_and_a_forward_job_repeats_it(beat: Keys) -> None:
    job = fit_to(recorded(pace((1, 1, 0)))[16:, 12:], beat)
    result = run(job)
    (source,) = sources(result)
    assert result["error"] < 0.15
    assert miss(source, (-3, -2, 0)) < 1
    assert any("may enter from outside" in note for note in result["notes"])

    field = str(result["folder"] / "sigma_l.npy")
    forward = sheet(
        grid=job["grid"],
        time={key: result["job"][key] for key in ("dt", "steps")},
        tissue={"sigma_l": field, "sigma_t": field},
        beat=[{"stimulus": [{key: source[key] for key in STIMULUS_KEYS}]}],
    )
    np.testing.assert_allclose(run(forward)["times"], result["times"], rtol=1e-12)


@pytest.mark.parametrize(("site", "window"), [((0, 0, 0), 0), ((0, 5, 0), 0), ((1, 5, 0), 24)])
def test_unknown_anisotropy_neither_hides_nor_feigns_a_front_from_outside(
    site: tuple[float, ...], window: int
) -> None:
    truth = sheet(beat=[{"stimulus": [pace(site)]}], tissue={"sigma_l": 0.4, "sigma_t": 0.14})
    job = fit_to(activation(truth)[window:], {}, iterations=10)
    bounds = {"sigma_l": [0.05, 0.5], "sigma_t": [0.05, 0.5]}
    job["fit"] |= {"parameters": list(bounds), "bounds": bounds}
    result = run(job)
    assert ("may enter from outside" in str(result["notes"])) == (window > 0)
    assert ("entrance" in sources(result)[0]) == (window > 0)
    assert (sources(result)[0]["speed"] is not None) == (window > 0)


@pytest.mark.parametrize("window", [0, 16])
def test_a_continued_fit_takes_up_the_sources(window: int) -> None:
    times = recorded(pace((1, 1, 0)))[window:]
    first = run(fit_to(times, {}, iterations=3))
    again = run(fit_to(times, {}, iterations=3, continue_from=str(first["folder"])))
    assert sources(first)[0]["center"] != sources(first)[0]["first_center"]
    assert sources(again)[0]["first_center"] == sources(first)[0]["center"]
    assert again["history"][0]["loss"] == pytest.approx(first["loss"], rel=1e-5)
    assert again["loss"] < first["loss"]


@pytest.mark.parametrize("given", [False, True])
def test_a_fit_continued_with_another_beat_keeps_that_beats_site(given: bool) -> None:
    def job(site: tuple[float, ...], **keys: Any) -> Keys:
        beat = {"stimulus": [pace(site)]} if given else {}
        return fit_to(recorded(pace(site)), beat, iterations=1, **keys)

    other = (9.4, 7.3, 0)
    again = run(job(other, continue_from=str(run(job(SITE))["folder"])))
    assert miss(sources(again)[0], other) < 0.5


def test_a_site_that_moved_far_is_taken_up_by_each_fit_of_a_chain() -> None:
    times, beat = recorded(pace(SITE)), {"stimulus": [pace((4.4, 3, 0), radius=0.5, amplitude=1)]}
    last = run(fit_to(times, beat, iterations=10))
    assert miss(sources(last)[0], (4.4, 3, 0)) > 1
    for _ in range(2):
        again = run(fit_to(times, beat, iterations=1, continue_from=str(last["folder"])))
        assert sources(again)[0]["first_center"] == sources(last)[0]["center"]
        last = again


def test_a_sphere_of_one_cell_that_barely_captures_still_does_as_a_source() -> None:
    needle = pace((3, 3, 0), radius=0.25, amplitude=1.5)
    tissue = {"tissue": {"sigma_l": 0.25, "sigma_t": 0.25}}
    times = activation(sheet(beat=[{"stimulus": [needle]}]) | tissue)
    assert run(fit_to(times, {"stimulus": [needle]}, iterations=0))["history"][0]["unreached"] == 0


def test_a_true_site_on_a_wall_across_the_fibres_stays_there() -> None:
    beat = {"stimulus": [pace((0, 5, 0))]}
    strong = {"tissue": {"sigma_l": 0.3, "sigma_t": 0.045}, "accept": ["coarse-grid"]}
    job = fit_to(activation(sheet(beat=[beat]) | strong), beat, iterations=0) | strong
    assert sources(run(job))[0]["center"] == [0, 5, 0]


def test_a_few_times_leave_a_given_site_pinned() -> None:
    times = recorded(pace(SITE))
    few = electrodes(times, every=12, first=14)
    for keys, moves in ({}, False), ({"pinned": False}, True):
        job = fit_to(few, {"stimulus": [pace(SITE, **keys)]}, times.shape, iterations=0)
        assert ("sources" in run(job)["beats"][0]) == moves


BOX = {"lo": [0, 0, 0], "hi": [1, 1, 0], "duration": 2, "amplitude": 0.5}


@pytest.mark.parametrize(
    ("beat", "message"),
    [
        ({"stimulus": [pace((-9, 2, 0))]}, "If its front enters from outside, give it a speed"),
        (
            {"stimulus": [pace(speed=0.4, pinned=True)]},
            "speed is for a stimulus that is not pinned",
        ),
        ({"stimulus": [pace(speed=400)]}, "speed"),
        ({"stimulus": [pace((2, 2, 9), speed=0.4)]}, "touches no tissue"),
        ({"stimulus": [BOX | {"pinned": False}]}, "only a sphere can move"),
        ({"stimulus": [pace(), pace()], "sites": 1}, "sites"),
        ({"sites": "many"}, 'a number or "find"'),
        ({"stimulus": [pace(pinned=False)] * 129}, "stimuli that are not pinned is 129"),
    ],
)
def test_bad_keys_are_named(beat: Keys, message: str) -> None:
    job = fit_to(recorded(pace()), beat)
    assert message in adhex("check", write(job), code=2).stderr


def test_only_a_fit_to_times_finds_sites() -> None:
    job = fit_to(recorded(pace()), {})
    assert "shows 1 site, near" in str(check(job))
    for spoilt, message in (
        (job | {"kind": "gradient"}, "has no [[beat.stimulus]]"),
        (sheet(beat=[{"stimulus": [pace()], "sites": 2}]), "needs a fit to recorded times"),
        (fit_to(np.full((48, 40, 1), np.nan), {}), "no recorded time in the tissue to find"),
    ):
        assert message in adhex("check", write(spoilt), code=2).stderr


@pytest.mark.parametrize(("speed", "radius", "delay"), [(2, 3, 10), (2.4, 4, 6)])
def test_a_true_site_gets_its_delay_and_stays(speed: float, radius: float, delay: float) -> None:
    """Both sites only just capture, so faster tissue can't make up for the delay."""
    places = (9, 9, 0), (48, 48, 0)
    tables = {
        "grid": {"shape": (60, 60, 1), "spacing": 1},
        "tissue": {"velocity_l": speed, "velocity_t": speed},
    }
    stimuli = [pace(place, radius=radius) for place in places]
    times = activation(
        sheet(beat=[{"stimulus": [stimuli[0], stimuli[1] | {"start": delay}]}], **tables)
    )
    times = np.random.default_rng(0).normal(times, 0.5)
    result = run(fitted(sheet(beat=[{"stimulus": stimuli, "observed": save(times)}], **tables)))
    first, second = sources(result)
    assert max(miss(first, places[0]), miss(second, places[1])) < 0.5
    assert second["start"] - first["start"] == pytest.approx(delay, abs=0.2)


@pytest.mark.parametrize("added", [0, 1], ids=["same recording", "another"])
def test_a_found_site_stays_once_it_is_pinned(added: float) -> None:
    times = recorded(pace(SITE))
    first = run(fit_to(times, {}, iterations=4))
    job = fit_to(times + added, {}, iterations=4, pinned=True, continue_from=str(first["folder"]))
    (before,), (after,) = sources(first), sources(run(job))
    assert [after[key] for key in STIMULUS_KEYS] == [before[key] for key in STIMULUS_KEYS]
    assert any("is pinned where that fit left it" in note for note in check(job)["notes"])


def test_a_found_front_that_enters_stays_once_it_is_pinned() -> None:
    times = recorded(pace((-10, 4, 0), speed=0.3))
    first = run(fit_to(times, {}, iterations=10))
    job = fit_to(times, {}, iterations=4, pinned=True, continue_from=str(first["folder"]))
    (before,), (after,) = sources(first), sources(run(job))
    assert before["center"][0] < -2 * before["radius"]
    assert [after[key] for key in STIMULUS_KEYS] == [before[key] for key in STIMULUS_KEYS]


@pytest.mark.parametrize(
    ("true", "told"),
    [((-2, 2.5, 0), (0.5, 2.5, 0)), ((-2, 2.5, 0), None), ((4, 5.2, 0), (4, 2.5, 0))],
    ids=["by the edge", "found by the edge", "across the gap"],
)
def test_a_site_is_not_moved_to_pace_a_wall_that_has_no_points(true: Any, told: Any) -> None:
    """A U, whose arms are open at the grid's edge. The recording is of the near arm alone."""
    x, y, _ = np.indices((48, 40, 1))
    near = y < 20
    entering = {"speed": 0.4} if true[0] < 0 else {}
    job = sheet(beat=[{"stimulus": [pace(true, **entering)]}])
    job["grid"]["mask"] = save(near)
    times = activation(job) + np.random.default_rng(0).normal(0, 0.1, x.shape)
    job = fit_to(times, {"stimulus": [pace(told)]} if told else {}, iterations=25)
    job["grid"]["mask"] = save(near | (y > 20) | (x >= 40))
    result = run(job | {"time": {"duration": 90}})
    assert np.nanmin(result["times"][:20, 21:]) > np.nanmax(result["times"][:30, :20])


def test_a_late_point_in_the_other_wall_does_not_let_a_site_pace_it() -> None:
    x, y, _ = np.indices((48, 40, 1))
    near = y < 20
    job = sheet(beat=[{"stimulus": [pace((-2, 2.5, 0), speed=0.4)]}])
    job["grid"]["mask"] = save(near)
    times = activation(job) + np.random.default_rng(0).normal(0, 0.1, x.shape)
    times[12, 36] = 1.8 * np.nanmax(times)
    job = fit_to(times, {"stimulus": [pace((0.5, 2.5, 0))]}, iterations=25)
    job["grid"]["mask"] = save(near | (y > 20) | (x >= 40))
    result = run(job | {"time": {"duration": 90}})
    assert np.nanmin(result["times"][:20, 21:]) > np.nanmax(result["times"][:30, :20])


def fit_beside_a_gap(across: Array, true: Any, told: Any) -> Any:
    """`across` counts cells from the gap, and is negative in the wall that has the points."""
    job = sheet(beat=[{"stimulus": [pace(true)]}])
    job["grid"]["mask"] = save(across < 0)
    times = activation(job) + np.random.default_rng(0).normal(0, 0.1, across.shape)
    job = fit_to(times, {"stimulus": [pace(told)]}, iterations=40)
    job["grid"]["mask"] = save((across < 0) | (across > 2))
    return run(job)


@pytest.mark.parametrize("told", [(4, 4.15, 0), (7.1, 4.1, 0)], ids=["on cells", "between them"])
def test_a_site_that_is_given_beside_a_gap_moves_along_it(told: Any) -> None:
    result = fit_beside_a_gap(np.indices((48, 40, 1))[1] - 20, (5.5, 3.4, 0), told)
    assert sources(result)[0]["center"][:2] == pytest.approx([5.5, 3.4], abs=0.15)
    assert "was stopped" not in result["verdict"]


@pytest.mark.parametrize(
    ("tilt", "true", "told"), [(1, (5.6, 3.6, 0), (4.2, 5, 0)), (0.4, (7, 3.3, 0), (5, 4.3, 0))]
)
def test_a_site_that_is_given_beside_a_slanting_gap_moves_along_it(
    tilt: float, true: Any, told: Any
) -> None:
    x, y, _ = np.indices((48, 40, 1))
    result = fit_beside_a_gap(tilt * (x - 22) + y - 22, true, told)
    assert sources(result)[0]["center"][:2] == pytest.approx(true[:2], abs=0.15)


def test_a_site_that_is_stopped_beside_a_gap_costs_the_trust_round_it() -> None:
    x, y, _ = np.indices((48, 40, 1))
    result = fit_beside_a_gap(x + y - 44, (5, 5.6, 0), (4.2, 5, 0))
    assert "Stimulus 0 of beat 0 was stopped" in result["verdict"]
    trust = np.load(result["folder"] / "trust.npy")
    assert not trust[12:24, 12:24].any()
    assert trust.any()
