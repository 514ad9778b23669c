"""What a recording states is used, or the job settles it. No wording makes it pass unheeded."""

import adhex
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from lead_jobs import NAMES, POSITIONS, TWELVE, sheet
from printed import as_printed


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return pd.DataFrame(run(sheet()).signals().T, columns=TWELVE)


@pytest.fixture
def titled(tmp_path):
    def job(title, table, **options):
        text = title + "\n" + table.to_csv(index=False, **{"sep": "\t"} | options)
        (tmp_path / "ecg.txt").write_text(text, "utf-8")
        leads = {"leads": list(table)} if table.shape[1] < len(TWELVE) else {}
        return sheet(signals=leads, observed_signals=tmp_path / "ecg.txt")

    return job


def doubts(job, name):
    """The tests accept every doubt, which makes it a note."""
    return any(f"(accepted: {name})" in note for note in job.check()["notes"])


@pytest.mark.parametrize("leads", [TWELVE, ["V1", "V2"], ["V1"]])
@pytest.mark.parametrize(
    "form",
    [
        "{ms} msec/sample",
        "Sampling interval (ms): {ms}",
        '# {{"sampling rate": {hz}}}',
        "SamplePeriod = {ms}000 \u00b5s",
        "ECG\n" * 400 + "fs={hz}",
    ],
    ids=range(5),
)
def test_a_stated_sampling_must_be_the_jobs(ecg, titled, form, leads):
    assert not doubts(titled(form.format(s=0.001, ms=1, hz=1000), ecg[leads]), "clock")
    with pytest.raises(adhex.BadInputError, match="are 2 ms apart"):
        titled(form.format(s=0.002, ms=2, hz=500), ecg[leads]).check()


@pytest.mark.parametrize("form", ["dt = {ms}", "Interval=\t0.00{ms} s", "DeltaT={ms}"])
def test_a_figure_that_may_be_the_sampling_must_agree(run, ecg, titled, form):
    assert run(titled(form.format(ms=1), ecg)).loss == 0
    with pytest.raises(adhex.BadInputError, match="are 2 ms apart"):
        as_printed(titled(form.format(ms=2), ecg), rate=500).check()
    assert run(as_printed(titled(form.format(ms=2) + "\n# fs = 1 kHz", ecg))).loss == 0


@pytest.mark.parametrize(
    "title",
    [
        "# 1000 Hz",
        "filtered ECG, 1000 samples/s",
        "Abtastung 1 ms",
        "Ts = 0.001",
        "sampling: 1000e-3 kS/s",
        "frame_rate is unknown; fs=1000",
        "fs = 1000 Hz\nOriginal sample rate: 2000 Hz",
        "camera frame rate: 50 fps",
        "# noise in uV is low",
        "Stimulus voltage in V: 2.5",
        "Pacing amplitudes in V",
        "Lamp voltage in V",
        "Noise amplitude in uV = 5",
        "Supply voltage in V 12, rabbit",
        "Stimulus unit: 5 V",
        "paced (5 V)",
        "Units: mV\nTrigger signal in V",
        "Filter: 0.05-150 Hz, notch 50 Hz",
        "0.05 Hz to 150 Hz; low-pass at 250 Hz",
        "Paced at 2 Hz, BCL 500 ms, pulse width 2 ms",
        "Patient 12, 2024-05-12 9:05, heart rate 120, QT interval 400 ms, 10 s",
        "25 mm/s, 10 mm/mV, lead V 1, noise 5 uV, CS 1 CS 2",
        "16 bits per sample, 2 bytes/sample",
        "S1-S2 interval: 300 ms\npulse 2 ms, interval 600 ms",
        "Ventricular Rate: 150 BPM\nAtrial rate 300/min",
        "Stimulus amplitude in V",
        "Resolution units: uV\nUnits: mV",
    ],
)
def test_any_other_title_needs_a_description(run, ecg, titled, title):
    result = run(as_printed(titled(title, ecg)))
    assert result.loss == 0
    assert "accepted" not in str(result.info["notes"])


def test_the_job_overrules_only_a_rate_that_may_be_anothers(run, ecg, titled):
    assert run(as_printed(titled("Interval: 600 ms", ecg), rate=1000)).loss == 0
    with pytest.raises(adhex.BadInputError, match="are 2 ms apart"):
        titled("Original sample rate: 1000 Hz\nfs = 500 Hz", ecg).check()


@pytest.mark.parametrize("name", ["Fs", "SampleRate", "SamplingFrequency", "sampling_rate_hz"])
def test_a_rates_attribute_has_any_spelling(ecg, name, tmp_path):
    def recordings(rate):
        frame = ecg.copy()
        frame.attrs[name] = rate
        with h5py.File(tmp_path / f"{rate}.h5", "w") as file:
            file.create_dataset("ecg", data=ecg.T).attrs[name] = rate
        array = xr.DataArray(ecg, dims=["sample", "lead"], attrs={name: rate})
        return frame, array, f"{tmp_path}/{rate}.h5:ecg"

    for sound, slow in zip(recordings(1000), recordings(500), strict=True):
        sheet(observed_signals=sound).check()
        with pytest.raises(adhex.BadInputError, match="are 2 ms apart"):
            sheet(observed_signals=slow).check()


def test_an_attribute_may_give_the_rate_as_text(ecg):
    recorded = ecg.copy()
    recorded.attrs["fs"] = "500 Hz"
    with pytest.raises(adhex.BadInputError, match="are 2 ms apart"):
        sheet(observed_signals=recorded).check()


@pytest.mark.parametrize("leads", [TWELVE, ["V1", "V2"], ["V1"]])
@pytest.mark.parametrize(
    "title",
    ["UnitName=" + "\t\u00b5V" * 12, "ECG (uV)", "AmplitudeUnits\tMICROVOLTS"],
)
def test_a_stated_unit_is_converted(run, ecg, titled, title, leads):
    plain = run(titled("", ecg[leads])).loss
    job = titled(title, 1000 * ecg[leads])
    assert run(job).loss == pytest.approx(plain)
    assert not doubts(job, "units")


@pytest.mark.parametrize(
    ("spelling", "unit"),
    [
        *((one, "mV") for one in ("milli-volt", "Milli_Volts", "mVolt", "milli\u2013volt")),
        *((one, "uV") for one in ("microV", "uVolts", "muV", "\u00b5-V", "mikrovolt", "10 nV")),
    ],
)
def test_another_spelling_of_a_unit_needs_a_description(run, ecg, titled, spelling, unit):
    gain = 10 if spelling == "10 nV" else 1
    unit = "nV" if gain == 10 else unit
    values = {"mV": 1, "uV": 1e3, "nV": 1e6}[unit] / gain * ecg
    with_attribute = values.copy()
    with_attribute.attrs["units"] = spelling

    def is_right(job):
        return run(as_printed(job, unit=unit, gain=gain)).loss < 1e-20

    assert is_right(titled(f"# units: {spelling}", values))
    assert is_right(titled("", values.add_suffix(f" ({spelling})")))
    assert is_right(titled("", values.add_suffix(f"_{spelling}")))
    assert is_right(sheet(observed_signals=with_attribute))


def test_so_does_a_multiple_of_a_unit_or_a_mention(run, ecg, titled):
    for title in [
        *("units = 1e-6 V", "Unit: 10^-6 V", "units: 0.1 mV", "values in 10 uV", "units: mV/100"),
        *("amplitude (10 uV)", "units: 0,001 mV", "Alle Werte in \u00b5V", "microvolts", "UV"),
        *("Surface leads [V] of a rabbit", "Resolution: 4.88 uV", "Raw ECG to MV (gain) = 0.003"),
    ]:
        assert run(as_printed(titled(title, 1000 * ecg), unit="uV")).loss < 1e-20, title
    for title, factor in ("unit: 1 mV", 1), ("units: 1.0 mV", 1), ("Voltage unit = 1 uV", 1000):
        assert run(titled(title, factor * ecg)).loss < 1e-20
    with pytest.raises(adhex.BadInputError, match="the units mV and uV"):
        titled("UnitName=" + "\tmV\tuV" * 6, ecg).check()


def test_a_chest_lead_under_a_title_is_no_unit(run, ecg, titled):
    plain = run(titled("", ecg[["V1"]])).loss
    assert run(as_printed(titled("Rabbit", ecg[["V1"]]))).loss == plain


@pytest.mark.parametrize(("name", "right", "wrong"), [("dt", 0.001, 0.5), ("rate", 1000, 500)])
def test_an_attribute_that_may_be_the_sampling_is_heard(run, ecg, name, right, wrong):
    leads = xr.DataArray(ecg.values, {"lead": TWELVE}, ["sample", "lead"])
    for value in right, wrong:
        table = ecg.copy()
        table.attrs = leads.attrs = {name: value}
        for given in leads, table:
            job = sheet(observed_signals=given)
            assert run(job if value == right else as_printed(job, rate=1000)).loss == 0


def test_dropped_rows_are_a_doubt(ecg):
    def jobs(table):
        yield sheet(observed_signals=table)
        yield sheet(observed_signals=table.set_axis(range(12), axis=1))
        yield sheet(signals={"leads": ["V1"]}, observed_signals=table["V1"])
        yield sheet(receivers=[[1, 1, 0], [2, 2, 0]], observed_traces=table[["V1", "V2"]])

    long = pd.concat([ecg] * 20, ignore_index=True)
    for table in long.iloc[1:], long.iloc[4:], long.iloc[::2]:
        assert all(doubts(job, "clock") for job in jobs(table))
    # The last has the number of each sample's step.
    for table in long.iloc[4:].reset_index(drop=True), long.iloc[:14], long.iloc[::20]:
        assert not any(doubts(job, "clock") for job in jobs(table))
    assert not doubts(sheet(observed_signals=long.iloc[4:24].assign(time=range(20))), "clock")


POINTS = pd.DataFrame({"x": [1, 2, 3, 4.5], "y": 2.5, "z": 0, "lat": [2.1, 3.2, 4.3, 5.4]})


@pytest.mark.parametrize(
    ("heading", "cells", "is_doubted"),
    [
        *((word, (0, 1), True) for word in ["faulty", "approved", "in_window", "Fehler", "in map"]),
        ("saturated", (False, True), True),
        ("wrong", ("", "x"), True),
        ("review", ("ok", "faulty"), True),
        ("result", ("pass", "fail"), True),
        ("remark", ("", "faulty"), True),
        ("comment", ("-", "catheter slipped", "apex"), True),
        ("comment", ("", "scar border", "LV apex"), False),
        *((word, (0, 1), False) for word in ["scar", "is_scar", "border zone", "Region"]),
        ("polarity", (1, -1), False),
        ("depth", (0, 1), False),
        ("comment", ("", "-"), False),
        ("faulty", (0, 0), False),
        ("force", (1, 12.5), False),
        ("mode", ("uni", "bi"), False),
    ],
)
def test_marks_under_an_unknown_heading_are_a_doubt(ecg, heading, cells, is_doubted):
    def marks(count):
        return np.resize(cells, count)

    points = POINTS.assign(**{heading: marks(4)})
    electrodes = pd.DataFrame(POSITIONS, columns=list("xyz")).assign(name=NAMES)
    times = xr.DataArray(np.ones((24, 20)), {heading: ("x", marks(24))}, ["x", "y"])
    leads = xr.DataArray(ecg, {"lead": TWELVE, heading: ("lead", marks(12))}, ["sample", "lead"])
    for job in [
        sheet(observed=points),
        sheet(observed_apd=points.rename(columns={"lat": "apd"})),
        sheet(observed=times),
        sheet(observed_signals=leads),
        sheet(receivers=points.drop(columns="lat"), observed_traces=np.ones((4, 15))),
        sheet(
            signals={"positions": electrodes.assign(**{heading: marks(9)})}, observed_signals=ecg
        ),
    ]:
        assert doubts(job, "unknown-flags") == is_doubted


def test_so_are_those_among_ancillary_variables():
    marks = {"faulty": (("x", "y"), np.eye(24, 20))}
    times = xr.DataArray(np.ones((24, 20)), marks, ["x", "y"])
    assert doubts(sheet(observed=times.assign_attrs(ancillary_variables="faulty")), "unknown-flags")


def test_a_range_that_cuts_through_the_values_is_a_doubt(ecg):
    times = xr.DataArray(np.linspace(1, 14, 480).reshape(24, 20), dims=["x", "y"])
    points = xr.DataArray(POINTS.assign(lat=[-1, -2, -3, 5]), dims=["point", "column"])
    leads = xr.DataArray(ecg, dims=["sample", "lead"])
    for key, cut in ("observed", times - 3), ("observed", points), ("observed_signals", leads):
        assert doubts(
            sheet(**{key: cut.assign_attrs(valid_min=min(0, float(cut.quantile(0.3))))}),
            "valid-range",
        )
    for outside in -1, 500 + times, 15 + times:
        job = sheet(observed=times.where(times > 2, outside).assign_attrs(valid_range=[0, 15]))
        assert not doubts(job, "valid-range")
        assert "excludes 37 of its values" in str(job.check()["notes"])


def test_receivers_that_were_sorted_without_their_traces_are_a_doubt():
    receivers = POINTS.drop(columns="lat").iloc[[2, 0, 3, 1]]
    traces = pd.DataFrame(np.linspace(0, 1, 60).reshape(15, 4))
    for places, recorded, is_doubted in [
        (receivers, traces, True),
        (receivers, traces.to_numpy(), True),
        (receivers, traces.set_axis(["ch1", "ch2", "ch3", "ch4"], axis=1), True),
        (receivers, traces[receivers.index], False),
        (receivers, traces.T.loc[receivers.index], False),
        (receivers.assign(name=list("cadb")), traces.set_axis(list("abcd"), axis=1), False),
        (receivers.reset_index(drop=True), traces, False),
        (receivers.set_axis([0, 2, 3, 7]), traces.to_numpy(), False),
    ]:
        assert (
            doubts(sheet(receivers=places, observed_traces=recorded), "orientation") == is_doubted
        )


@pytest.mark.parametrize("form", ["{} (uV)", "{}_uV"])
def test_a_picked_leads_unit_is_a_doubt_until_it_is_stated(run, ecg, form):
    def job(lead):
        return sheet(signals={"leads": ["V1"]}, observed_signals=lead)

    table = (1000 * ecg).rename(columns=form.format)
    array = xr.DataArray(table, dims=["sample", "channel"])
    plain = pytest.approx(run(job(ecg["V1"])).loss, abs=1e-30)
    for picked in table[form.format("V1")], array.sel(channel=form.format("V1")):
        assert doubts(job(picked), "units")
        assert run(job(picked / 1000)).loss == plain
        picked.attrs["units"] = "uV"
        assert not doubts(job(picked), "units")
        assert run(job(picked)).loss == plain


@pytest.mark.parametrize("label", ["rat_NV_03", "after UV", "ventricle (V)", "premature (S2)"])
def test_a_selections_label_is_no_unit(run, ecg, label):
    leads = xr.DataArray(ecg, dims=["sample", "lead"]).assign_coords(trial=label)
    times = xr.DataArray(np.linspace(1, 14, 480).reshape(24, 20), {"trial": label}, ["x", "y"])
    assert run(sheet(observed_signals=leads)).loss == 0
    assert not doubts(sheet(observed_signals=leads), "units")
    assert not doubts(sheet(observed=times), "units")
    assert doubts(sheet(observed=times.assign_coords(trial="lat (s)")), "units")


def test_durations_at_another_level_need_their_threshold():
    def job(heading, key="observed_apd"):
        return sheet(**{key: POINTS.assign(**{heading: 11.5})})

    for other in job("APD50"), job("apd_80 (ms)"), job("RT70", "observed_repolarisation"):
        assert "90% of repolarisation (accepted: units)" in str(other.check()["notes"])
        assert not doubts(other.replace(model={"repolarisation_threshold": 0.4}), "units")
    assert not any(doubts(job(heading), "units") for heading in ["APD90", "APD", "APD_1"])


@pytest.mark.parametrize(
    ("name", "is_other"),
    [
        *((name, True) for name in ["APD50", "apd_80_map", "meanAPD50", "repol_50", "heart30"]),
        *((name, False) for name in ["APD90", "apd_30min", "heart12", "apd_2024-05-20", "a500"]),
    ],
)
def test_so_do_maps_that_are_called_so(tmp_path, name, is_other):
    durations = np.full((24, 20), 11.5)
    np.save(tmp_path / f"{name}.npy", durations)
    np.savez(tmp_path / "maps.npz", **{name: durations, "other": durations})
    named = xr.DataArray(durations, dims=["x", "y"], name=name)
    for given in tmp_path / f"{name}.npy", f"{tmp_path}/maps.npz:{name}", named:
        assert doubts(sheet(observed_apd=given), "units") == is_other
        assert not doubts(sheet(observed_apd={"data": given, "level": 90}), "units")


@pytest.mark.parametrize("heading", ["ARI_uni", "MAPD90", "mean APD80", "uniARI"])
def test_a_duration_is_no_apd_beside_one(heading):
    table = POINTS.assign(Duration=11.5, VARIANCE=2.5 + POINTS.x, **{"APD valid": 1})
    sheet(observed_apd=table).check()
    with pytest.raises(adhex.BadInputError, match=f'columns "Duration" and "{heading}"'):
        sheet(observed_apd=table.assign(**{heading: 12.5})).check()


def test_exports_of_recorders_are_read(run, ecg, titled):
    timed = ecg.assign(time=np.arange(15))
    quoted = ",".join(f"'{name}'" for name in [*TWELVE, "Elapsed time"])
    for title, table in [
        (quoted + "\n" + "'mV'," * 12 + "'ms'", timed),
        (",".join([*TWELVE, "TIME (MS)"]), timed),
    ]:
        assert run(titled(title, table, sep=",", header=False)).loss == 0
    title = "".join(f"Channel #: {i}\nLow: .5Hz\nHigh: 100Hz\n" for i in range(90)) + "[Data]"
    assert run(as_printed(titled(title, ecg, sep=",", header=False))).loss == 0


def test_a_refusal_names_its_true_cause(ecg):
    with pytest.raises(adhex.BadInputError, match="do not match"):
        sheet(
            observed_signals=ecg.rename(columns=lambda x: f"{x}({110 + TWELVE.index(x)})")
        ).check()
    with pytest.raises(adhex.BadInputError, match="none may be missing"):
        sheet(observed_signals=ecg.assign(**{"time (ms)": [0, np.nan, *range(2, 15)]})).check()
