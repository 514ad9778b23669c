"""A job of any kind takes all of the fit that it names: fields, sites, clocks and step."""

import copy
import itertools
import json
from pathlib import Path
from typing import Any

import adhex
import nibabel
import numpy as np
import pytest
from adhex._simulations import ActivationMaps
from harness import adhex_json
from sheet import pace, sheet

SHAPE = (36, 32, 1)
A, B, C = (2.6, 2, 0), (7, 5.4, 0), (2.5, 6.5, 0)
SCALE = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 6}
CONDUCTIVITIES = {"sigma_l": 0.25, "sigma_t": 0.2}
VELOCITIES = {"velocity_l": 0.45, "velocity_t": 0.4}


def paced(*sites: tuple[float, ...]) -> dict[str, Any]:
    return {"stimulus": [pace(site, radius=1.2) for site in sites]}


def fit_job(local: adhex.Cluster, *beats: Any, seed: int = 0, **tables: Any) -> adhex.Job:
    """Each true site is up to 0.6 mm from the given one, and each recording has its own clock."""
    random = np.random.default_rng(seed)
    x, y, _ = 0.25 * np.indices(SHAPE)
    scar = np.where(np.hypot(x - 5, y - 3.5) < 1.2, 0.5, 1)
    true = [[(*site[:2] + random.uniform(-0.6, 0.6, 2), 0) for site in beat] for beat in beats]
    job = adhex.Job(sheet(grid={"shape": SHAPE, "spacing": 0.25}, time={"duration": 40}))
    tissue = {"sigma_l": 0.3 * scar, "sigma_t": 0.24 * scar}
    truth = local.run(job.replace(tissue=tissue, beat=[paced(*sites) for sites in true]))
    recorded = [
        paced(*sites) | {"observed": random.normal(truth.activation(number) + 7 * number + 5, 0.05)}
        for number, sites in enumerate(beats)
    ]
    job = job.replace(kind="fit", tissue=None, beat=recorded)
    return job.replace(**{"tissue": CONDUCTIVITIES, "fit": SCALE} | tables)


def forward(job: adhex.Job, fit: Any, *beats: Any, **keys: Any) -> adhex.Job:
    table = {"continue_from": fit} | keys
    return job.replace(kind="forward", beat=beats or job.keys["beat"], fit=table)


def without(beat: dict[str, Any], *keys: str) -> dict[str, Any]:
    return {key: value for key, value in beat.items() if key not in keys}


def centres(result: adhex.Result, beat: int = 0) -> list[Any]:
    return [source["center"] for source in result.sources(beat)]


def assert_same_map(times: Any, fit: adhex.Result, beat: int = 0) -> None:
    np.testing.assert_allclose(times, fit.activation(beat), rtol=1e-9)


FITS = {
    "scale": {},
    "velocities": {"tissue": VELOCITIES},
    "bounds in m/s": {
        "tissue": VELOCITIES,
        "fit": SCALE | {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.3, 0.9]}},
    },
    "fibres and a cell": {
        "fit": SCALE | {"parameters": ["fibres", "tau_in"], "bounds": {"tau_in": [0.15, 0.4]}},
        "tissue": {"sigma_l": 0.7, "sigma_t": 0.3},
    },
    "fibres beside velocities": {
        "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
        "fit": {"parameters": ["fibres"], "iterations": 2},
    },
    "a cell beside velocities": {
        "tissue": VELOCITIES,
        "fit": {"parameters": ["tau_out"], "bounds": {"tau_out": [5.7, 6.5]}, "iterations": 2},
    },
    "another cell": {"model": {"name": "aliev-panfilov"}, "time": {"duration": 70}},
}


@pytest.mark.parametrize("name", FITS)
def test_every_kind_of_job_repeats_the_fit(local: adhex.Cluster, name: str) -> None:
    job = fit_job(local, [A, B], seed=len(name), **FITS[name])
    fit = local.run(job)
    repeated = forward(job, fit)
    bare = repeated.replace(fit=dict.fromkeys(job.keys["fit"]))
    for again in map(local.run, (repeated, bare, repeated.replace(kind="gradient"))):
        assert again.info["job"]["dt"] == fit.info["job"]["dt"]
        assert_same_map(again.activation(), fit)
        assert again.info["beats"][0]["offset"] == fit.info["beats"][0]["offset"]
    assert local.run(again.job).digest == again.digest
    assert job.replace(kind="forward").check()["dt"] == fit.info["job"]["dt"]

    close = np.full((1, *SHAPE), again.info["keys"]["model"]["chi"])
    for kind in "forward", "gradient", "fit":
        maps = ActivationMaps(repeated.replace(kind=kind), ["chi"], local, None)
        assert_same_map(maps.forward(close)[0], fit)
    loss, _ = adhex.value_and_grad(repeated.replace(kind="gradient"), ["chi"], local)(close)
    assert loss == pytest.approx(again.loss, rel=1e-9)


def test_a_new_site_stays_where_it_is_put(local: adhex.Cluster) -> None:
    job = fit_job(local, [A])
    fit = local.run(job)
    tissue = {name: fit[name] for name in CONDUCTIVITIES}
    time = {"dt": fit.info["job"]["dt"]}
    for site in B, (A[0] + 0.1, A[1], 0):
        predicted = local.run(forward(job, fit, paced(site)))
        by_hand = job.replace(kind="forward", fit=None, tissue=tissue, time=time, beat=paced(site))
        assert predicted.digest == local.run(by_hand).digest
    assert not local.run(forward(job, fit, keep_own=["sites"])).sources()

    lead = pace(B, start=3)
    both = local.run(forward(job, fit, {"stimulus": [lead, *paced(A)["stimulus"]]}))
    assert [(one["stimulus"], one["center"]) for one in both.sources()] == [(1, centres(fit)[0])]
    listed = local.run(forward(job, fit, {"stimulus": [lead, *fit.sources()]}))
    assert listed.digest == both.digest
    (changed,) = local.run(forward(job, fit, {"stimulus": pace(A, start=2)})).sources()
    assert (changed["center"], changed["start"], changed["radius"]) == (centres(fit)[0], 2, 1.5)


def test_sources_serve_as_the_stimuli_of_a_fit(local: adhex.Cluster) -> None:
    job = fit_job(local, [A, B])
    fit = local.run(job)
    job = job.replace(beat=job.keys["beat"][0] | {"stimulus": fit.sources()})
    assert centres(local.run(job)) != centres(fit)
    assert centres(local.run(job.replace(fit={"pinned": True}))) == centres(fit)


@pytest.mark.parametrize(
    "given", [([A], [A, B], [A, B, C]), ([A], [A], [A])], ids=["nested", "equal"]
)
def test_a_beat_takes_only_its_own_sites(local: adhex.Cluster, given: Any) -> None:
    job = fit_job(local, *given, seed=1)
    fit, beats = local.run(job), job.keys["beat"]
    new = fit_job(local, [A], seed=2).keys["beat"][0]
    for order in [*itertools.permutations(range(3), 2), (2, 0, 1)]:
        chosen = [beats[number] for number in order]
        pinned = job.replace(
            beat=chosen, fit={"continue_from": fit, "pinned": True, "iterations": 0}
        )
        for again in map(local.run, (pinned, forward(job, fit, *chosen))):
            for place, number in enumerate(order):
                assert centres(again, place) == centres(fit, number)
    added = local.run(forward(job, fit, new, *beats))
    assert [centres(added, n) for n in range(4)] == [[], *(centres(fit, n) for n in range(3))]
    assert "does not take up" in str(added.info["notes"])

    unrecorded = [without(beat, "observed") for beat in beats]
    assert_same_map(local.run(forward(job, fit, *unrecorded)).activation(2), fit, 2)
    if given[0] == given[1]:
        with pytest.raises(adhex.BadInputError, match="no telling which"):
            forward(job, fit, *unrecorded[1:]).check()
    else:
        assert_same_map(local.run(forward(job, fit, *unrecorded[:0:-1])).activation(), fit, 2)


def test_twins_are_not_told_apart_by_the_one_that_is_left(local: adhex.Cluster) -> None:
    job = fit_job(local, [A], [A], seed=1)
    fit, (first, second) = local.run(job), job.keys["beat"]
    for other in fit_job(local, [A], seed=2).keys["beat"][0], paced(A):
        with pytest.raises(adhex.BadInputError, match="no telling which"):
            forward(job, fit, other, first).check()
        assert centres(local.run(forward(job, fit, first, other)), 1) == centres(fit, 1)
    longer = second | {"stimulus": [pace(A, radius=1.2, duration=3)]}
    assert centres(local.run(forward(job, fit, first, second, longer)), 2) == centres(fit, 1)


def test_a_second_stimulus_at_a_site_follows_the_first(local: adhex.Cluster) -> None:
    job = fit_job(local, [A])
    fit, (beat,) = local.run(job), job.keys["beat"]
    twice = beat | {"stimulus": [*beat["stimulus"], pace(A, radius=1.2, start=30)]}
    again = local.run(forward(job, fit, twice))
    assert centres(again) == 2 * centres(fit)
    assert "starts at 30 ms" in str(again.info["notes"])


def test_found_sites_pace_beside_a_new_lead(local: adhex.Cluster) -> None:
    job = fit_job(local, [A], [C])
    found = [without(beat, "stimulus") for beat in job.keys["beat"]]
    fit = local.run(job.replace(beat=[job.keys["beat"][0], found[1]]))
    lead = paced(B) | {"sites": "find"}
    listed = {"stimulus": [*lead["stimulus"], *fit.sources(1)]}
    assert local.run(forward(job, fit, lead)).digest == local.run(forward(job, fit, listed)).digest
    with pytest.raises(adhex.BadInputError, match="only a fit finds sites"):
        forward(job, fit, lead | {"observed": found[1]["observed"] + 1}).check()
    with pytest.raises(adhex.BadInputError, match="no telling which"):
        forward(job, local.run(job.replace(beat=found)), lead).check()


def test_a_view_is_known_by_its_values(local: adhex.Cluster) -> None:
    job = fit_job(local, [A])
    (beat,) = job.keys["beat"]
    both = np.stack([beat["observed"], beat["observed"] + 1], axis=-1)
    plain = both[..., 0].copy()
    both.flags.writeable = plain.flags.writeable = False

    def is_known(fit: adhex.Result, times: Any) -> bool:
        again = forward(job, fit, beat | {"observed": times}).replace(accept="all")
        return "is none of that fit" not in str(again.check()["notes"])

    for view in both[..., 0], plain:
        fit = local.run(job.replace(beat=beat | {"observed": view}, fit={"iterations": 0}))
        assert is_known(fit, plain)
        assert is_known(fit, both[..., 0])
        assert not is_known(fit, view[::-1])
        assert not is_known(fit, plain.reshape(SHAPE[::-1]).T)


def test_a_preview_gives_its_clock(local: adhex.Cluster) -> None:
    job = fit_job(local, [A])
    fit = local.run(job)
    loss = local.run(forward(job, fit).replace(kind="gradient")).loss
    fit.info["beats"] = [{"sources": fit.sources()}]  # A preview has no more.
    again = forward(job, fit).replace(kind="gradient")
    assert local.run(again).loss == pytest.approx(loss, rel=0.05)
    value, _ = adhex.value_and_grad(again, ["chi"], local)(np.array([140.0]))
    assert value == pytest.approx(local.run(again).loss, rel=1e-9)


def test_a_chain_hands_on_what_its_velocities_need(local: adhex.Cluster) -> None:
    bounds = {"velocity_l": [0.3, 0.9], "velocity_t": [0.3, 0.6], "tau_out": [5.7, 6.5]}
    job = fit_job(local, [A], tissue=VELOCITIES)

    def fitting(name: str, earlier: Any) -> adhex.Job:
        table = {"parameters": [name], "bounds": {name: bounds[name]}, "iterations": 2}
        return job.replace(fit=None).replace(fit=table | {"continue_from": earlier})

    second = fitting("velocity_t", local.run(fitting("tau_out", None)))
    fit = local.run(second)
    assert_same_map(local.run(forward(second, fit)).activation(), fit)

    third = fitting("velocity_l", fit)
    last = local.run(third)
    np.testing.assert_allclose(last["velocity_t"], fit["velocity_t"], rtol=0.01)
    finer = {"shape": (71, 63, 1), "spacing": 0.125}
    times = local.run(forward(third, last, paced(A)).replace(grid=finer)).activation()
    np.testing.assert_allclose(times[::2, ::2], last.activation(), atol=0.5)


def test_what_a_fit_found_raises_no_doubt_of_its_user(local: adhex.Cluster) -> None:
    job = fit_job(local, [A], tissue=CONDUCTIVITIES | {"fibres": [1, 0.1, 0]})
    fit = local.run(job)
    line = np.indices(SHAPE)[0] == 20
    fit.arrays["sigma_l"] = np.where(line, 1e-3, 0.1)
    fit.arrays["sigma_t"] = np.where(line, 1e-3, 0.3)
    fit.info["beats"][0]["offset"] -= 20
    forward(job, fit).check()
    adhex.value_and_grad(forward(job, fit).replace(kind="gradient"), ["chi"], local)([140.0])
    assert "that fit's model is" in str(
        forward(job, fit).replace(model={"name": "aliev-panfilov"}).check()["notes"]
    )


def test_the_command_takes_sites_that_were_found(local: adhex.Cluster, tmp_path: Path) -> None:
    job = fit_job(local, [A], [B])
    job = job.replace(beat=[without(beat, "stimulus") for beat in job.keys["beat"]])
    fit = local.run(job)
    fit.save(tmp_path / "fit")
    keys = json.loads((tmp_path / "fit/job.json").read_text())
    keys["fit"]["continue_from"] = str(tmp_path / "fit")
    keys |= {"beat": keys["beat"][1:], "inputs": {}}
    (tmp_path / "job.json").write_text(json.dumps(keys | {"kind": "forward"}))
    adhex_json("run", tmp_path / "job.json", "--out", tmp_path / "again", "--threads", 1)
    assert_same_map(np.load(tmp_path / "again/activation_0.npy"), fit, 1)

    def verified(kind: str) -> Any:
        (tmp_path / "job.json").write_text(json.dumps(keys | {"kind": kind}))
        return adhex_json("verify", tmp_path / "job.json", "--nodes", 1, "--threads", 1)

    assert verified("fit") == verified("gradient")

    other = {"observed": job.keys["beat"][0]["observed"] + 1}
    with pytest.raises(adhex.BadInputError, match="only a fit finds sites"):
        forward(job, fit, job.keys["beat"][1], other).check()


def test_a_front_that_entered_does_so_again(local: adhex.Cluster) -> None:
    wider = sheet(grid={"shape": (60, 48, 1), "spacing": 0.25, "origin": (-6, -4, 0)})
    window = local.run(wider | {"beat": [{"stimulus": [pace((-4, -2, 0))]}]}).activation()[24:, 16:]
    job = fit_job(local, [A]).replace(beat=[{"observed": window, "stimulus": [pace()]}])
    fit = local.run(job)
    assert "entrance" in fit.sources()[0]
    assert_same_map(local.run(forward(job, fit)).activation(), fit)
    listed = forward(job, fit, {"stimulus": fit.sources()})
    assert_same_map(local.run(listed).activation(), fit)
    pinned = local.run(job.replace(fit={"continue_from": fit, "pinned": True, "iterations": 1}))
    assert centres(pinned) == centres(fit)
    assert pinned.info["history"][0]["misfit"] == pytest.approx(fit.info["misfit"], rel=1e-4)


def test_a_fit_of_sound_is_repeated_with_its_gain(local: adhex.Cluster) -> None:
    source = {"center": [3, 4, 0], "radius": 0.2, "frequency": 500, "amplitude": 1}
    beat = {"stimulus": [source], "receivers": [[6, 4, 0], [5, 6, 0]]}
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": (48, 48, 1), "spacing": 0.2},
            "time": {"duration": 0.008},
            "model": {"name": "acoustic", "speed": 1520},
            "beat": [beat],
            "fit": {"parameters": ["speed"], "bounds": {"speed": [1400, 9000]}, "iterations": 2},
        }
    )
    recorded = beat | {"observed": 3 * local.run(job).traces()}
    job = job.replace(kind="fit", model={"speed": 1500}, beat=[recorded])
    fit = local.run(job)
    again = local.run(forward(job, fit).replace(kind="gradient"))
    np.testing.assert_array_equal(again.traces(), fit.traces())
    assert again.loss == pytest.approx(fit.info["misfit"], rel=1e-9)


def test_quicker_waves_than_the_fits_get_a_step_of_their_own(local: adhex.Cluster) -> None:
    source = {"center": [3, 4, 0], "radius": 0.2, "frequency": 200, "amplitude": 1}
    beat = {"stimulus": [source], "receivers": [[9, 4, 0], [8, 9, 0]]}
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": (64, 64, 1), "spacing": 0.2},
            "time": {"duration": 0.014},
            "model": {"name": "acoustic", "speed": 1520},
            "beat": [beat],
        }
    )
    table = {"parameters": ["speed"], "bounds": {"speed": [1400, 1600]}, "iterations": 1}
    recorded = beat | {"observed": local.run(job.replace(fit=table)).traces()}
    fit = local.run(job.replace(kind="fit", model={"speed": 1510}, beat=[recorded], fit=table))
    assert forward(job, fit).check()["dt"] == fit.info["job"]["dt"]
    quicker = beat | {"stimulus": [source | {"frequency": 600}]}
    own = job.replace(beat=[quicker]).check()["dt"]
    assert own < 0.7 * fit.info["job"]["dt"]
    assert forward(job, fit, quicker).check()["dt"] == pytest.approx(own, rel=0.1)


def test_tissue_outside_the_bounds_gets_a_stable_step(local: adhex.Cluster) -> None:
    table = {"bounds": {"sigma_l": [0.1, 0.2], "sigma_t": [0.1, 0.2]}}
    job = adhex.Job(sheet(tissue={"sigma_l": 0.9, "sigma_t": 0.9}))
    assert job.replace(fit=table).check()["dt"] == job.check()["dt"]


def test_only_a_fit_can_be_continued(local: adhex.Cluster, tmp_path: Path) -> None:
    job = adhex.Job(sheet())
    with pytest.raises(adhex.BadInputError, match="no fit's"):
        forward(job, local.run(job)).check()
    with pytest.raises(adhex.BadInputError, match=r"there is no .*sigma_l\.npy"):
        forward(job, tmp_path / "misspelt").check()


def test_a_recording_keeps_its_clock_however_it_is_stored(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    job = fit_job(local, [A])
    fit, beat = local.run(job), job.keys["beat"][0]
    times = np.asarray(beat["observed"])
    np.savez(tmp_path / "map.npz", times=times[..., 0].astype(">f8"))
    for stored in np.asfortranarray(times), times.astype("f4"), tmp_path / "map.npz":
        scored = forward(job, fit, beat | {"observed": stored}).replace(kind="gradient")
        assert local.run(scored).info["beats"][0]["offset"] == fit.info["beats"][0]["offset"]


def test_another_step_keeps_the_fitted_velocities(local: adhex.Cluster) -> None:
    job = fit_job(local, [A], tissue=VELOCITIES, fit=SCALE | {"bounds": {"scale": [0.2, 1.3]}})
    fit = local.run(job)
    continued = forward(job, fit, paced(B)).replace(time={"dt": 0.004})
    given = continued.replace(fit=None, tissue={name: fit[name] for name in VELOCITIES})
    np.testing.assert_allclose(
        *(local.run(one).activation() for one in (continued, given)), 0, 0.03
    )


def test_another_quadrature_keeps_velocities_that_are_far_from_the_guess(local):
    x, y, _ = np.indices((48, 48, 1))
    plane = {"stimulus": [{"region": y - x > 24, "duration": 2, "amplitude": 0.5}]}
    tissue = {"fibres": [1, 1, 0], "velocity_l": 0.55, "velocity_t": 0.21}
    job = adhex.Job(sheet(grid={"shape": x.shape, "spacing": 0.2}, accept="all"))
    job = job.replace(tissue=None, time=None).replace(
        tissue=tissue, time={"duration": 55, "dt": 0.02}, beat=[plane]
    )
    search = {"parameters": ["velocity_t"], "bounds": {"velocity_t": [0.19, 0.5]}, "regions": 0 * x}
    guessed = job.replace(tissue={"velocity_t": 0.48}, fit=search | {"iterations": 8})
    recorded = plane | {"observed": local.run(job).activation()}
    fit = local.run(guessed.replace(kind="fit", beat=[recorded]))
    given = job.replace(tissue={"velocity_t": fit["velocity_t"]})
    continued, wanted = (
        local.run(one.replace(grid={"quadrature": "nodal"})).activation()
        for one in (forward(guessed, fit), given)
    )
    assert continued[30, 18] == pytest.approx(wanted[30, 18], rel=0.01)


def test_a_recording_is_known_by_its_values_and_what_their_unit_makes_of_them(local, tmp_path):
    leads = {"positions": [[3, 3, 2], [5, 1, 2]], "names": ["A", "B"]}
    job = fit_job(local, [A], fit=SCALE | {"iterations": 0, "pinned": True})
    job = job.replace(signals=leads, time={"trace_interval": 1})
    ecg = 3 * local.run(job.replace(kind="forward", beat=[paced(A)])).signals()

    def saved(name, header):
        np.savetxt(tmp_path / name, ecg.T, delimiter=",", header=header, comments="")
        return tmp_path / name

    def keeps_gain(before, now):
        fit = local.run(job.replace(beat=[paced(A) | {"observed_signals": before}]))
        scored = forward(job, fit, paced(A) | {"observed_signals": now}).replace(kind="gradient")
        return local.run(scored).info["beats"][0]["signal_gain"] != 1

    first, said = saved("a.csv", "# date: Monday\nA,B"), {"rate": 1000, "unit": "mV", "gain": 1}
    assert keeps_gain(first, {"data": saved("b.csv", "# Tuesday\nA,B")} | said)
    assert not keeps_gain(first, {"data": first} | said | {"gain": 2})
    assert keeps_gain(first, saved("c.csv", "A (mV),B (mV)"))
    assert keeps_gain(first, saved("d.csv", "# units: mV\nA,B"))
    assert not keeps_gain(first, saved("e.csv", "# units: uV\nA,B"))
    np.save(tmp_path / "ecg.npy", ecg)
    assert keeps_gain(ecg, f"{tmp_path}/ecg.npy:unit=mV")
    assert not keeps_gain(ecg, f"{tmp_path}/ecg.npy:unit=uV")
    assert not keeps_gain(f"{tmp_path}/ecg.npy:unit=uV", ecg)


def test_a_mask_stays_where_the_fits_recording_showed_it_to_lie(local, tmp_path):
    x, y, _ = 0.25 * np.indices(SHAPE)
    mask = np.hypot(x - 3.6, y - 3.4) < 3.3
    job = adhex.Job(sheet(time={"duration": 30})).replace(grid=None, beat=[paced(A)])
    times = local.run(job.replace(grid={"mask": mask, "spacing": 0.25})).activation()
    flipped = np.diag([0.25, -0.25, 0.25, 1])
    flipped[1, 3] = y.max()
    nibabel.save(nibabel.Nifti1Image(times[:, ::-1], flipped), tmp_path / "map.nii")
    job = job.replace(grid={"mask": mask[:, ::-1]}, fit=SCALE | {"iterations": 1})
    fit = local.run(job.replace(kind="fit", beat=[paced(A) | {"observed": tmp_path / "map.nii"}]))
    assert_same_map(local.run(forward(job, fit)).activation(), fit)

    rows = np.stack([x, y, 0 * x, times], axis=-1)[np.isfinite(times)][::9]
    by_electrodes = job.replace(kind="fit", beat=[paced(A) | {"electrodes": rows}])
    for _ in range(2):
        fit = local.run(by_electrodes.replace(fit={"continue_from": fit}))
        assert_same_map(local.run(forward(job, fit)).activation(), fit)

    (tmp_path / "map.nii").unlink()
    with pytest.raises(adhex.BadInputError, match=r"map\.nii showed how its plain arrays lie"):
        local.run(forward(job, fit))


@pytest.mark.usefixtures("doubting")
def test_a_final_state_goes_on_in_the_velocities_that_made_it(local):
    job = adhex.Job(sheet(time={"duration": 400}, beat=[paced(A) | {"final_state": True}]))
    in_metres = job.replace(tissue=None).replace(tissue=VELOCITIES)

    def after(first, copied=lambda state: state):
        beat = paced(A) | {"initial": copied(local.run(first).final_state())}
        return in_metres.replace(beat=[beat]).replace(time={"duration": 30}).check()["notes"]

    assert any("rested cells" in note for note in after(in_metres))
    assert after(in_metres, copy.deepcopy) == after(in_metres)
    with pytest.raises(adhex.BadInputError, match="rested-velocity"):
        after(job)


def test_beats_that_share_a_further_recording_keep_their_own_clocks(local: adhex.Cluster) -> None:
    job = fit_job(local, [A], [A], fit=SCALE | {"iterations": 0})
    fit, beats = local.run(job), job.keys["beat"]
    second = beats[1] | {"observed_apd": beats[0]["observed"]}
    scored = local.run(forward(job, fit, second).replace(kind="gradient"))
    assert scored.info["beats"][0]["offset"] == fit.info["beats"][1]["offset"]


def test_the_same_numbers_in_another_unit_are_another_recording(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    job = fit_job(local, [A], fit=SCALE | {"iterations": 0})
    beat = job.keys["beat"][0]
    np.save(tmp_path / "map.npy", beat["observed"])
    fit = local.run(job.replace(beat=[beat | {"observed": tmp_path / "map.npy"}]))
    scored = forward(job, fit, beat | {"observed": f"{tmp_path}/map.npy:unit=us"})
    assert local.run(scored.replace(kind="gradient")).info["beats"][0]["offset"] == 0


def entering(speed: float, **keys: Any) -> dict[str, Any]:
    return {"stimulus": [pace((-10, 4, 0), speed=speed)]} | keys


@pytest.mark.usefixtures("doubting")
def test_an_entering_fronts_own_map_has_the_right_clock(local: adhex.Cluster) -> None:
    job = adhex.Job(sheet(beat=[entering(0.4)]))
    beat = entering(0.4, observed=local.run(job).activation())
    assert local.run(job.replace(kind="gradient", beat=[beat])).loss < 1e-12


def test_an_entering_front_can_be_pinned_and_given_another_speed(local: adhex.Cluster) -> None:
    job = adhex.Job(sheet(beat=[entering(0.3)]))
    beat = entering(0.4, observed=local.run(job).activation())
    job = job.replace(kind="fit", beat=[beat], fit=SCALE | {"pinned": True})
    fit = local.run(job)
    assert local.run(forward(job, fit, entering(0.2))).sources()[0]["speed"] == 0.2
    fit.sources()[0].clear()
    assert (fit.sources()[0]["speed"], *centres(fit)) == (0.4, [-10, 4, 0])
