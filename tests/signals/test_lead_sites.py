"""A fit finds sites in signals, keeps them in a region, and gives each group of leads a gain."""

from itertools import combinations

import adhex
import numpy as np
import pytest
from harness import adhex_json
from lead_jobs import NAMES

BODY = [[-40, 60, 5], [60, 60, 5], [20, -100, 0], [-5, 20, 20], [8, 22, 20], [18, 18, 20]]
BODY += [[28, 10, 18], [38, 8, 10], [45, 8, 0]]
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.5, 2]}, "iterations": 12}
X, Y, _ = 0.8 * np.indices((26, 26, 1))
RING = abs(np.hypot(X - 10, Y - 10) - 7.5) < 0.6
SITES = [((2.5, 10), 0), ((15.3, 15.3), 6)]
LEAD_IN = 9


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster.run


def sheet(*sites, **beat):
    pulse = {"radius": 2.2, "duration": 2, "amplitude": 1.5}
    stimuli = [pulse | {"center": [*at, 0], "start": start} for at, start in sites]
    return adhex.Job(
        {
            "kind": "fit" if "observed_signals" in beat else "forward",
            "accept": ["all"],
            "grid": {"shape": [26, 26, 1], "spacing": 0.8, "blocks": [2, 1, 1]},
            "time": {"duration": 60, "trace_interval": 1},
            "tissue": {"sigma_l": 0.8, "sigma_t": 0.4},
            "signals": {"positions": BODY, "names": NAMES, "leads": "12-lead"},
            "beat": [{"stimulus": stimuli, **beat}],
            "fit": FIT,
        }
    )


@pytest.fixture(scope="module")
def truth(run):
    return run(sheet(*SITES))


@pytest.fixture(scope="module")
def finding(truth):
    ecg = np.pad(truth.signals(), [(0, 0), (LEAD_IN, 0)])
    return sheet(observed_signals=ecg, site_region=RING)


@pytest.fixture(scope="module")
def found(run, finding):
    return run(finding)


def from_ring(result):
    centres = np.array([one["center"] for one in result.sources()])
    return abs(np.hypot(centres[:, 0] - 10, centres[:, 1] - 10) - 7.5).max()


def test_a_beat_with_only_signals_gets_its_sites_and_its_clock(truth, found):
    beat = found.info["beats"][0]
    errors = found.activation() + beat["signal_offset"] - LEAD_IN - truth.activation()
    assert np.sqrt(np.mean(errors**2)) < 1.5 and beat["signal_rms"] < 0.1
    assert all(one["found"] for one in found.sources()) and from_ring(found) < 0.6


def test_no_field_is_trusted_beside_such_sites(found):
    assert not found["trust"].any() and "no field has any trust" in found.info["verdict"]


def test_they_have_the_same_bits_on_other_nodes_and_threads(finding, found):
    with adhex.Cluster(nodes=2, threads=2) as cluster:
        assert cluster.run(finding).info["digest"] == found.info["digest"]


def test_a_job_that_continues_takes_them(run, finding, found):
    again = run(finding.replace(kind="forward", fit={"continue_from": found}))
    assert again.info["misfit"] == pytest.approx(found.info["misfit"], rel=1e-6)
    further = run(finding.replace(fit={"continue_from": found}))
    assert len(further.sources()) == len(found.sources()) and from_ring(further) < 0.6
    assert further.info["loss"] < found.info["loss"]
    assert not any("travel times" in note for note in further.info["notes"])


def test_a_number_of_sites_and_a_clock_that_are_given_are_kept(run, truth):
    fit = run(sheet(observed_signals=truth.signals(), sites=2, signal_offset=0, site_region=RING))
    assert fit.info["beats"][0]["signal_offset"] == 0
    for one, (at, start) in zip(fit.sources(), SITES, strict=True):
        assert np.hypot(*(one["center"][:2] - np.array(at))) < 2 and abs(one["start"] - start) < 2


@pytest.mark.parametrize("sites", ["find", 12])
def test_no_site_starts_while_another_paces_it(run, sites):
    """In so small a sheet, the search takes a wide stimulus for a pile, which can blow a run up."""
    small = {"grid": {"shape": [24, 18, 1], "spacing": 0.5}, "tissue": {"sigma_l": 0.4}}
    ecg = run(sheet(((2, 2), 3)).replace(**small)).signals()
    job = sheet(observed_signals=ecg, sites=sites).replace(**small, fit={"iterations": 0})
    found = run(job).sources()
    assert sites in ("find", len(found))
    for one, other in combinations(found, 2):
        is_near = np.linalg.norm(np.subtract(one["center"], other["center"])) < one["radius"]
        assert not is_near or abs(one["start"] - other["start"]) > 0.99 * one["duration"]


def test_verify_finds_them_too(found, tmp_path):
    found.save(tmp_path / "fit")
    checks = adhex_json("verify", tmp_path / "fit" / "job.json", "--threads", 1)["checks"]
    assert "Taylor" in str(checks) and all(check["passed"] for check in checks)


def test_a_given_site_moves_only_along_its_region(run):
    def fitted(true_x, **region):
        ecg = run(sheet(((true_x, 10), 0))).signals()
        keys = {"observed_signals": ecg, "signal_offset": 0, "signal_filter": "none"}
        return run(sheet(((2.8, 12), 0), **keys, **region))

    assert from_ring(fitted(5.5)) > 1.5 and from_ring(fitted(5.5, site_region=RING)) < 0.6
    assert fitted(2.5, site_region=RING).sources()[0]["center"][1] == pytest.approx(10, abs=0.5)


def test_chest_leads_may_have_a_further_gain(run, truth):
    ecg = truth.signals() * np.where(np.arange(12) < 6, 3, 1.5)[:, None]
    job = sheet(*SITES, observed_signals=ecg, signal_gain="groups").replace(kind="gradient")
    exact = run(job.replace(kind="forward")).info["beats"][0]
    assert (exact["signal_gain"], exact["chest_gain"]) == pytest.approx((3, 0.5))
    assert exact["signal_rms"] < 1e-6

    def with_sigma(sigma):
        beat = job.keys["beat"][0] | {"signal_offset": "fit"}
        return run(job.replace(tissue={"sigma_l": sigma}, beat=[beat], time={"dt": 0.05}))

    slope = (with_sigma(0.6001).info["loss"] - with_sigma(0.5999).info["loss"]) / 0.0002
    assert with_sigma(0.6)["grad_sigma_l"].sum() == pytest.approx(slope, rel=1e-4)


def test_that_gain_never_turns_a_group_over(run, truth):
    ecg = truth.signals() * np.where(np.arange(12) < 6, -1, 1)[:, None]
    job = sheet(*SITES, observed_signals=ecg, signal_gain="groups").replace(kind="forward")
    assert run(job).info["beats"][0]["chest_gain"] == 4


@pytest.mark.parametrize(
    ("sites", "keys", "cause"),
    [
        ([], {"site_region": 0 * RING}, "is set at no simulated cell"),
        ([], {"observed_signals": np.ones((12, 60))}, "shows no beat within the run"),
        ([], {"observed_signals": np.full((12, 60), np.nan)}, "shows no beat within the run"),
        (SITES, {"sites": 3}, "leave out its stimuli or this key"),
        (SITES, {"site_region": RING, "observed": X}, "has observed_signals and no recorded times"),
        ([((10, 10), 0)], {"site_region": X > 19}, "mm from its site_region"),
        (SITES, {"signal_gain": "group"}, '"fit" or "groups"'),
    ],
)
def test_bad_input_names_its_cause(truth, sites, keys, cause):
    with pytest.raises(adhex.BadInputError, match=cause):
        sheet(*sites, **{"observed_signals": truth.signals()} | keys).check()


def test_groups_need_chest_leads_and_others(truth):
    job = sheet(*SITES, observed_signals=truth.signals()[:2], signal_gain="groups")
    with pytest.raises(adhex.BadInputError, match="needs chest leads"):
        job.replace(signals={"leads": ["V1", "V2"]}).check()
