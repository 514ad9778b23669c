"""Each kind of recording lends trust only where it sees, and is judged and reported as its own."""

import re

import adhex
import numpy as np
import pytest
from brief_beats import STIMULUS

SHAPE, SPACING = (48, 20, 1), 0.5
PLACES = np.moveaxis(np.indices(SHAPE), 0, -1) * SPACING
X = PLACES[..., 0]
FAR_END, ON_THE_WAY = X > 17, (X > 4) & (X < 9)
CATHETER = [[x, y, 1] for x in (17.5, 20, 22.5) for y in (1, 3.5, 6, 8.5)]
BEAT = {"stimulus": [STIMULUS | {"center": [1, 5, 0], "pinned": True}]}
BOUNDS = {"scale": [0.3, 2], "tau_close": [6, 24], "sigma_l": [0.2, 1], "sigma_t": [0.1, 1]}
JOB = adhex.Job(
    {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": SHAPE, "spacing": SPACING, "blocks": [2, 1, 1]},
        "time": {"dt": 0.08, "duration": 112},
        "model": {"tau_close": 12},
        "tissue": {"sigma_l": 0.6, "sigma_t": 0.4},
        "beat": [BEAT | {"repolarisation": True}],
    }
)


@pytest.fixture(scope="module")
def local():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster


def noisy(values, noise):
    return np.random.default_rng(0).normal(values, noise)


def rows(values, noise, cells, count):
    table = np.column_stack([PLACES[cells], noisy(values[cells], noise)])
    return np.random.default_rng(1).choice(table, count, replace=False)


def fit_of(beat, *fields, job=JOB, **keys):
    table = {"parameters": fields, "bounds": {name: BOUNDS[name] for name in fields}}
    return job.replace(kind="fit", beat=[BEAT | beat], fit=table | {"iterations": 16} | keys)


def with_signals(local, duration=64, **signals):
    time = {"duration": duration, "trace_interval": 0.8}
    job = JOB.replace(signals=signals, time=time, beat=[BEAT])
    clean = local.run(job).signals()
    return job, noisy(clean, 0.05 * clean.std())


@pytest.mark.parametrize("key", ["observed_apd", "observed_repolarisation"])
def test_repolarisation_lends_no_trust_to_a_conductivity(local, key):
    truth = local.run(JOB)
    late = truth.apd() if key == "observed_apd" else truth.repolarisation()
    beat = {"observed": rows(truth.activation(), 0.2, FAR_END, 150), key: noisy(late, 0.2)}
    fit = local.run(fit_of(beat, "scale", "tau_close"))
    assert fit["trust_scale"][ON_THE_WAY].max() < 0.55 < np.median(fit["trust_scale"][FAR_END])
    assert np.median(fit["trust_tau_close"][ON_THE_WAY]) > 0.8


@pytest.mark.parametrize("kind", ["positions", "lead_fields", "unrecorded"])
def test_electrograms_lend_trust_only_under_their_electrodes(local, kind):
    fields = [0.1 / np.linalg.norm(PLACES - at, axis=-1) for at in CATHETER]
    more = [[x - 14, y, z] for x, y, z in CATHETER] if kind == "unrecorded" else []
    keys = {kind: fields} if kind == "lead_fields" else {"positions": CATHETER + more}
    job, recorded = with_signals(local, **keys)
    recorded[len(CATHETER) :] = np.nan
    trust = local.run(fit_of({"observed_signals": recorded}, "scale", job=job))["trust"]
    assert trust[ON_THE_WAY].max() < 0.6
    assert np.median(trust[FAR_END]) > 0.8


@pytest.mark.parametrize("kind", ["signals", "traces"])
def test_a_waveform_lends_trust_only_if_it_was_recorded_as_the_front_passed(local, kind):
    places = CATHETER + [[x - 14, y, z] for x, y, z in CATHETER]
    job, recorded = with_signals(local, positions=places)
    beat = {}
    if kind == "traces":
        beat = {"receivers": [[x, y, 0] for x, y, _ in places]}
        job = JOB.replace(time={"duration": 64, "trace_interval": 0.8}, beat=[BEAT | beat])
        recorded = noisy(local.run(job).traces(), 0.02)

    def trust(blanked):
        seen = recorded.copy()
        seen[len(CATHETER) :, blanked] = np.nan
        fit = local.run(fit_of(beat | {f"observed_{kind}": seen}, "scale", job=job))
        return fit["trust"][ON_THE_WAY].max()

    passed = recorded.shape[1] * 2 // 5
    assert trust(slice(passed)) < 0.6 < 0.75 < trust(slice(passed, None))


def test_an_electrogram_that_is_mostly_blanked_counts_for_less(local):
    """It has the front, but little of what follows."""
    places = CATHETER + [[x - 14, y, z] for x, y, z in CATHETER]
    job, recorded = with_signals(local, duration=256, positions=places)

    def trust():
        fit = local.run(fit_of({"observed_signals": recorded}, "scale", job=job, iterations=4))
        return np.median(fit["trust"][ON_THE_WAY])

    whole = trust()
    recorded[len(CATHETER) :, recorded.shape[1] // 10 :] = np.nan
    assert 0.5 < trust() < whole - 0.1


def test_an_ecg_places_no_patch_but_settles_a_lone_region(local):
    job, recorded = with_signals(local, positions=[[-40, 5, 9], [60, 5, 9], [12, 50, 9]])
    beat = {"observed_signals": recorded}
    assert local.run(fit_of(beat, "scale", job=job))["trust"].max() < 0.7
    whole = np.ones(SHAPE, int)
    assert local.run(fit_of(beat, "scale", job=job, regions=whole))["trust"].min() > 0.9


def test_a_clean_ecg_sees_a_scar_but_stays_under_half_the_trust(local):
    positions = [[x, y, 20] for x in (0, 12, 24) for y in (-5, 5, 15)]
    job = JOB.replace(
        signals={"positions": positions}, time={"duration": 64, "trace_interval": 0.8}, beat=[BEAT]
    )
    scale = np.where(np.linalg.norm(PLACES - [14, 5, 0], axis=-1) < 2.5, 0.5, 1)
    scarred = job.replace(tissue={"sigma_l": 0.6 * scale, "sigma_t": 0.4 * scale})
    clean = local.run(scarred).signals()
    beat = {"observed_signals": noisy(clean, 0.005 * clean.std())}
    stated = {"signal_offset": 0, "signal_filter": "none"}
    trust = local.run(fit_of(beat | stated, "scale", job=job))["trust"]
    assert 0.4 < np.median(trust) <= trust.max() < 0.5


@pytest.mark.parametrize("height", [1, 90])
def test_only_near_electrodes_place_a_patch_in_small_tissue(local, height):
    positions = [[x * height + 4, y * height + 4, height] for x in (-2, 0, 2) for y in (-2, 0, 2)]
    job = JOB.replace(
        grid={"shape": (16, 16, 1)},
        signals={"positions": positions},
        time={"duration": 32, "trace_interval": 0.8},
        beat=[BEAT],
    )
    clean = local.run(job).signals()
    beat = {"observed_signals": noisy(clean, 0.05 * clean.std())}
    trust = local.run(fit_of(beat, "scale", job=job))["trust"]
    assert trust.max() > 0.85 if height == 1 else trust.max() < 0.55


def test_one_trace_vouches_for_no_other_region(local):
    receivers = {"receivers": [[22, 5, 0]]}
    truth = local.run(JOB.replace(beat=[BEAT | receivers]))
    beat = receivers | {"observed_traces": noisy(truth.traces(), 0.02)}
    i, j, _ = np.indices(SHAPE) // 4

    def fit(count):
        times = {"observed": rows(truth.activation(), 0.5, X > 3, count)}
        return local.run(fit_of(beat | times, "scale", regions=1 + 5 * i + j, noise=0.5))

    assert np.mean(fit(70)["trust"] > 0.9) < 0.05
    assert "There are too few points" in fit(56).info["verdict"]


def test_durations_do_not_tell_two_conductivities_apart(local):
    truth = local.run(JOB)
    beat = {"observed": noisy(truth.activation(), 0.1), "observed_apd": noisy(truth.apd(), 0.2)}
    fit = local.run(fit_of(beat, "sigma_l", "sigma_t", "tau_close"))
    assert np.median(fit["trust_sigma_t"][ON_THE_WAY]) < 0.4


def test_a_patch_that_the_coupling_hides_is_not_trusted(local):
    patch = np.linalg.norm(PLACES - [12, 5, 0], axis=-1) < 1.3
    truth = local.run(JOB.replace(model={"tau_close": np.where(patch, 7, 12)}))
    fit = local.run(fit_of({"observed_apd": rows(truth.apd(), 1, X > 0, 150)}, "tau_close"))
    assert fit["tau_close"][patch].min() > 7 * 1.4
    assert fit["trust"][patch].max() < 0.8


def test_error_bars_give_durations_their_own_noise(local):
    truth = local.run(JOB)

    def width(noise):
        beat = {
            "observed": rows(truth.activation(), noise, X > 3, 200),
            "observed_apd": rows(truth.apd(), 1, X > 3, 200),
        }
        keys = {"regions": np.ones(SHAPE, int), "error_bars": 6}
        fit = local.run(fit_of(beat, "tau_close", **keys))
        return np.mean(fit["tau_close_high"] - fit["tau_close_low"])

    assert width(3) == pytest.approx(width(0.5), rel=0.1)


def test_smoothing_does_not_make_white_noise_a_pattern(local):
    job, recorded = with_signals(local, positions=CATHETER)
    beat = {"observed_signals": recorded, "signal_smoothing": 3}
    fit = local.run(fit_of(beat, "scale", job=job))
    assert abs(fit.info["beats"][0]["signal_correlation"]) < 0.15
    assert "residual" not in fit.info["verdict"]


def test_the_same_noise_on_weak_leads_is_no_worse_prediction(local):
    job, recorded = with_signals(local, positions=[[12, 5, 1], [12, 5, 9]])
    ratios = []
    for seed in range(8):
        keys = {"held_out": 0.5, "held_out_seed": seed, "iterations": 1}
        try:
            fit = local.run(fit_of({"observed_signals": recorded}, "scale", job=job, **keys))
        except adhex.BadInputError:  # It holds out both, or neither.
            continue
        (beat,) = fit.info["beats"]
        ratios.append((beat["held_out_signal_rms"] or 0) / beat["signal_rms"])
        assert "held-out residual" not in fit.info["verdict"]
    assert max(ratios) > 2


def test_the_report_has_the_durations_residual_and_lends_no_trust(local, tmp_path):
    truth = local.run(JOB)
    first = local.run(fit_of({"observed": rows(truth.activation(), 0.2, X < 9, 99)}, "scale"))
    beat = {"observed_apd": noisy(truth.apd(), 0.5)}
    future = local.submit(fit_of(beat, "tau_close", continue_from=first, held_out=0.2))
    future.write(tmp_path / "fit")
    text = re.sub(r"<[^>]+>", " ", (tmp_path / "fit/report.html").read_text())
    shown = re.findall(r"s RMS residual, ms\s+held out, ms\s+0\s+(\S+)\s+(\S+)", text)
    (found,) = future.result().info["beats"]
    due = found["repolarisation_rms"], found["held_out_repolarisation_rms"]
    assert np.array(shown, float) == pytest.approx(np.array([due]), rel=0.01)
    assert "relative RMS residual" not in text
    assert re.search(r"tau_close, ms[\s\d.to]+%", text)
    assert not re.search(r"sigma_l, S/m[\s\d.to]+%", text)
    assert "sigma_l (held from an earlier fit" in text


@pytest.mark.parametrize("sites", [[(1, 1)], [(1, 1), (11, 1), (6, 9)]], ids=["one", "three"])
def test_fibres_in_a_wall_need_fronts_that_cross(local, sites):
    beats = [{"stimulus": [STIMULUS | {"center": [x, y, 0], "radius": 2}]} for x, y in sites]
    tissue = {"sigma_t": 0.25, "fibres": [1, 0.3, 0.3]}
    job = JOB.replace(grid={"shape": (24, 20, 4)}, time={"duration": 44}, tissue=tissue, beat=beats)
    truth = local.run(job)
    beats = [beat | {"observed": noisy(truth.activation(n), 0.1)} for n, beat in enumerate(beats)]
    keys = {"parameters": ["fibres"], "iterations": 3}
    trust = np.median(local.run(job.replace(kind="fit", beat=beats, fit=keys))["trust"])
    assert trust > 0.8 if len(sites) > 1 else 0.3 < trust < 0.51


def test_light_weights_on_sound_points_leave_the_residual_even(local):
    weights = np.random.default_rng(1).choice([0.01, 1], SHAPE)
    beat = {"observed": noisy(local.run(JOB).activation(), 0.2), "weights": weights}
    assert local.run(fit_of(beat, "scale")).info["beats"][0]["unevenness"] < 1.1
