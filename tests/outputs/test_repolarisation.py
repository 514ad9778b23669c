"""Repolarisation times and durations: their files, their functions, and a fit to them."""

import importlib

import adhex
import numpy as np
import pytest
from brief_beats import NOISE, SHAPE, STIMULUS, ionic, sheet

FIT = {"parameters": ["tau_close"], "bounds": {"tau_close": [5, 25]}}


def test_an_ionic_cell_repolarises_where_its_trace_falls_through_the_default():
    job = ionic(repolarisation=True, receivers=[[0.5, 0, 0]])
    result = adhex.run(job.replace(grid={"shape": [8, 4, 1]}, time={"duration": 400}))
    falling = result.traces()[0, 5000:16000]
    time = 100 + 0.02 * np.interp(70, -falling, np.arange(len(falling)))
    assert 250 < time < 319
    assert result.repolarisation()[2, 0, 0] == pytest.approx(time, abs=1e-9)
    assert result.info["beats"][0]["unrepolarised"] == 0


def test_only_the_first_fall_after_an_activation_counts():
    once = adhex.run(sheet(repolarisation=True))
    twice = sheet(repolarisation=True, stimulus=[STIMULUS, STIMULUS | {"start": 300}])
    np.testing.assert_array_equal(
        adhex.run(twice.replace(time={"duration": 400})).apd(), once.apd()
    )
    excited = adhex.run(sheet(repolarisation=True, stimulus=[], initial={"v": 0.9}))
    assert np.isnan(excited.repolarisation()).all()
    assert excited.info["beats"][0]["unrepolarised"] == np.prod(SHAPE)


def table(folder, header, *columns):
    rows = np.column_stack([np.random.default_rng(1).uniform(0, [5, 4, 0], (30, 3)), *columns])
    np.savetxt(folder / "points.csv", rows, delimiter=",", header=header, comments="")
    return folder / "points.csv", rows


@pytest.mark.parametrize(
    ("key", "heading", "unit"),
    [
        ("observed_apd", "APD90 (ms)", 1),
        ("observed_apd", "ari_s", 1000),
        ("observed_repolarisation", "RT", 1),
        ("observed_repolarisation", "Repolarization time [ms]", 1),
    ],
)
def test_each_key_takes_its_own_column_of_one_table(key, heading, unit, tmp_path):
    lat, later, weight = np.random.default_rng(2).uniform([0, 25, 1], [15, 45, 2], (30, 3)).T
    valid = np.arange(30) % 7 > 0
    file, rows = table(
        tmp_path, f"x,y,z,lat,{heading},weight,valid", lat, later / unit, weight, valid
    )
    plain = {
        name: np.column_stack([rows[:, :3], times, weight])[valid]
        for name, times in (("observed", lat), (key, later))
    }
    result = adhex.run(sheet("gradient", observed=file, **{key: file}))
    assert result.loss == pytest.approx(adhex.run(sheet("gradient", **plain)).loss, rel=1e-12)
    assert not any("not used" in note for note in result.info["notes"])


@pytest.mark.parametrize(
    ("header", "message"),
    [
        ("x,y,z,lat,rt", 'no column "apd", and its "lat"'),
        ("x,y,z,APD50,APD90", "2 columns of apd"),
        ("x,y,z,time,rt", 'no column "apd", but has "rt"'),
        ("x,y,z,time,mean APD90", 'no column "apd", but has "mean APD90"'),
    ],
)
def test_a_table_without_one_column_of_durations_is_refused(header, message, tmp_path):
    file, _ = table(tmp_path, header, np.full(30, 20), np.full(30, 30))
    with pytest.raises(adhex.BadInputError, match=f"observed_apd.*{message}"):
        sheet("gradient", observed_apd=file).check()


def test_one_column_is_not_both_kinds_of_time(tmp_path):
    file, _ = table(tmp_path, "", np.linspace(1, 9, 30), np.full(30, 30))
    with pytest.raises(adhex.BadInputError, match=r"observed_apd.*the same values as beat"):
        sheet("gradient", observed=file, observed_apd=file).check()


@pytest.mark.parametrize("way", ["unit=cm", "unit=s", "attribute", "flag"])
def test_what_is_said_of_a_table_holds_for_its_durations(way, tmp_path):
    rows = np.random.default_rng(4).uniform([0, 0, 0, 25], [4, 4, 0, 45], (30, 4))
    file = tmp_path / "points.csv"
    if way == "attribute":
        given = pytest.importorskip("pandas").DataFrame(rows / [1, 1, 1, 1e3])
        given.columns, given.attrs = ["x", "y", "z", "APD90"], {"units": "s"}
    elif way == "flag":
        flagged = np.vstack([np.column_stack([rows, np.ones(30)]), [1, 1, 0, 60, 0]])
        np.savetxt(given := file, flagged, delimiter=",", header="x,y,z,apd,APD valid", comments="")
    else:
        units = [10, 10, 10, 1] if way == "unit=cm" else [1, 1, 1, 1e3]
        np.savetxt(file, rows / units, delimiter=",", header="x,y,z,apd", comments="")
        given = f"{file}:{way}"
    found, right = (adhex.run(sheet("gradient", observed_apd=one)).loss for one in (given, rows))
    assert found == pytest.approx(right, rel=1e-12)


def test_a_last_duration_that_is_cut_off_is_doubted(tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_ACCEPT", "coarse-grid")
    file = tmp_path / "points.csv"
    file.write_text("x,y,z,apd\n1,1,0,41.25\n2,1,0,40.50\n3,1,0,39.75\n4,1,0,3")
    with pytest.raises(adhex.BadInputError, match="seems to be cut off"):
        sheet("gradient", observed_apd=file).check()


def test_repolarisation_is_judged_on_a_fitted_clock_too(monkeypatch):
    monkeypatch.setenv("ADHEX_ACCEPT", "coarse-grid")
    truth = adhex.run(sheet(repolarisation=True))
    early, late = truth.activation(), truth.repolarisation()

    def check(times, fit=FIT, **beat):
        sheet("fit", observed_repolarisation=times, offset="fit", **beat).replace(fit=fit).check()

    for shift in 0, 1e6, -30, -late.min(), -late.max():
        check(np.round(late + shift), {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.2]}})
        # This refusal comes after all doubts about the times.
        with pytest.raises(adhex.BadInputError, match="nothing would fix the level of tau_close"):
            check(np.round(late + shift))
        check(late + shift, observed=early + shift)
    for times, beat, message in (
        (np.where(NOISE > 0.5, 0, late), {}, "a value of 0 ms"),
        (np.where(NOISE > -1, -1, late), {"observed": early}, "a value of -1 ms"),
        (late / 1e3, {}, "looks like seconds"),
        (late * 1e3, {}, "span"),
        (late + 100, {"observed": early}, "the run lasts 70 ms"),
        (late, {"observed": early + 100}, "before the first activation"),
    ):
        with pytest.raises(adhex.BadInputError, match=f"observed_repolarisation.*{message}"):
            check(times, **beat)


def test_both_kinds_of_time_share_a_far_clock():
    truth = adhex.run(sheet(repolarisation=True))
    beat = {
        "observed": truth.activation() + 1e9,
        "observed_repolarisation": truth.repolarisation() + 1e9 + 4,
    }
    found = adhex.run(sheet("gradient", offset="fit", repolarisation_weight=3, **beat)).info[
        "beats"
    ][0]
    assert found["offset"] == pytest.approx(1e9 + 3, abs=1e-6)
    assert (found["rms"], found["repolarisation_rms"]) == pytest.approx((3, 1))


@pytest.mark.parametrize("name", ["repolarisation_maps", "apd_maps"])
def test_jax_has_the_slopes_of_the_cells_that_repolarise(name):
    jax = pytest.importorskip("jax")
    job = sheet().replace(time={"duration": 49})
    maps = getattr(importlib.import_module("adhex.jax"), name)(job, ["sigma_l"], unreached=0)
    result = adhex.run(sheet(repolarisation=True).replace(time={"duration": 49}))
    counted = np.where(np.isnan(result.apd()), 0, NOISE)
    assert 0.1 < np.mean(counted == 0) < 0.9
    beat = {"repolarisation_cotangent": counted, "cotangent": -counted * (name == "apd_maps")}
    right = adhex.run(sheet("gradient", **beat).replace(time={"duration": 49}))
    value, slope = jax.value_and_grad(lambda sigma: (maps(sigma)[0] * NOISE).sum())(0.3)
    assert value == pytest.approx(right.loss, rel=1e-4)
    assert slope == pytest.approx(right.gradient("sigma_l").sum(), rel=1e-3)


@pytest.mark.parametrize(
    ("kind", "beat", "message"),
    [
        ("gradient", {"observed_apd": 1, "observed_repolarisation": 1}, "only one of"),
        ("gradient", {"observed_apd": 30, "offset": "fit"}, "durations have no offset"),
        ("gradient", {"observed_apd": NOISE * np.nan}, "observed_apd.*no recorded time"),
        ("gradient", {"observed_apd": 30, "repolarisation": False}, "repolarisation is false"),
        ("gradient", {"observed": 1, "repolarisation_weight": 2}, "repolarisation_weight needs"),
        (
            "gradient",
            {"repolarisation_cotangent": 1, "weights": 2},
            "weights needs an observed map",
        ),
        ("gradient", {"observed_apd": np.ones((30, 4)), "weights": 2}, "weights is for a map"),
        ("gradient", {"repolarisation": True}, "observed is missing"),
        ("fit", {"repolarisation_cotangent": 1}, "a fit needs a recording"),
        ("fit", {"observed_apd": 0.03}, "observed_apd looks like seconds"),
        ("fit", {"observed_apd": np.where(NOISE > 1, 0, 30)}, "a value of 0 ms"),
        ("fit", {"observed_apd": np.where(NOISE > 1, 9999, 30)}, "exactly 9999"),
        ("gradient", {"observed_repolarisation": np.where(NOISE > 1, -999.9, 50)}, "exactly -999"),
        ("fit", {"observed_apd": 200}, "the run lasts 70 ms"),
    ],
)
def test_bad_recordings_are_refused_by_name(kind, beat, message, monkeypatch):
    monkeypatch.setenv("ADHEX_ACCEPT", "coarse-grid")
    with pytest.raises(adhex.BadInputError, match=message):
        sheet(kind, **beat).replace(fit=FIT).check()


def test_its_threshold_must_lie_below_that_of_activation():
    low = {"threshold": 0.1}
    sheet().replace(model=low).check()
    with pytest.raises(adhex.BadInputError, match=r"model.repolarisation_threshold is 0.1, but"):
        sheet(repolarisation=True).replace(model=low).check()
