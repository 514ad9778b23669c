"""What a file holds beside its values is understood, or else the job must describe that input."""

import string
from pathlib import Path

import adhex
import h5py
import hdf5storage
import numpy as np
import pandas as pd
import pytest
import scipy.io
import xarray as xr
from lead_jobs import NAMES, POSITIONS, TWELVE, sheet
from printed import as_printed

SOUND = {"rate": 1000, "unit": "mV", "gain": 1}
ELECTRODES = pd.DataFrame(POSITIONS, columns=list("xyz")).assign(name=NAMES)
POINTS = pd.DataFrame({"x": [1, 2, 3, 4.5], "y": 2.5, "z": 0, "lat": [2.1, 3.2, 4.3, 5.4]})


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return pd.DataFrame(run(sheet()).signals().T, columns=TWELVE)


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def new(suffix):
    return f"file{len(list(Path().iterdir()))}.{suffix}"


def as_text(table, above="", under="", below=""):
    header, rows = table.to_csv(index=False).split("\n", 1)
    Path(name := new("csv")).write_text(f"{above}\n{header}\n{under}{rows}{below}")
    return name


def as_hdf5(table, path, said):
    """`path` is the object that gets the attributes, or ends in "/" for datasets there."""
    with h5py.File(name := new("h5"), "w") as file:
        file["study/beat/values"] = np.asarray(table)
        if path.endswith("/"):
            file.require_group(path).update(said)
        else:
            file[path or "/"].attrs.update(said)
    return f"{name}:study/beat/values"


def beside(table, said):
    """In each place where a file or an object can say that of the table's numbers."""
    values, line = np.asarray(table), "\n".join(f"# {k} = {v}" for k, v in said.items())
    yield as_text(table, above=line)
    yield as_text(table, below=line + "\n")
    for path in "study/beat/values", "study/beat", "study", "", "study/beat/", "/":
        yield (name := as_hdf5(table, path, said))
        file, dataset = name.split(":")
        yield h5py.File(file)[dataset]
    np.savez(name := new("npz"), values=values, **said)
    yield f"{name}:values"
    scipy.io.savemat(name := new("mat"), {"values": values} | said)
    yield f"{name}:values"
    yield xr.DataArray(values, attrs=said)
    frame = table.copy()
    frame.attrs = said
    yield frame


def words(seed):
    random = np.random.default_rng(seed)
    word, other = ("".join(random.choice([*string.ascii_lowercase], 7)) for _ in range(2))
    return word, other, [other, float(random.integers(2, 2000)), random.random()][seed % 3]


def is_right_only_as_printed(run, job, loss, word, **changes):
    with pytest.raises(adhex.BadInputError, match=word):
        job.replace(accept="all").check()
    return run(as_printed(job, **changes)).loss == pytest.approx(loss, rel=1e-9, abs=1e-20)


@pytest.mark.parametrize("seed", range(6))
def test_no_unknown_word_beside_a_recording_passes(run, ecg, seed):
    word, other, value = words(seed)
    scipy.io.savemat(nested := new("mat"), {"values": ecg.to_numpy(), word: {other: value}})
    for recording in [
        *beside(ecg, {word: value}),
        as_hdf5(ecg, "study/settings/", {word: value}),
        f"{nested}:values",
        as_text(ecg, above=f"# units: {word}"),
        as_text(ecg, above=f"fs = 1000 Hz {word}"),
        as_text(ecg, under=",".join([word] * 12) + "\n"),
        as_hdf5(ecg, "study/beat/values", {"units": word}),
        as_hdf5(ecg, "", {"description": word}),
        *(as_text(ecg.rename(columns=form.format)) for form in [f"{{}} ({word})", f"{word}_{{}}"]),
        ecg.add_suffix(f"_{word}"),
        xr.DataArray(ecg.to_numpy(), {word: 500.0}),
        xr.DataArray(ecg.to_numpy(), {word: ("lead", [value] * 12)}, ["sample", "lead"]),
    ]:
        job = sheet(observed_signals=recording)
        assert is_right_only_as_printed(run, job, 0, word, **SOUND), recording


@pytest.mark.parametrize("seed", range(3))
def test_nor_one_beside_points_or_a_map(run, ecg, seed):
    word, _, value = words(seed)
    times = pd.DataFrame(np.linspace(1, 14, 480).reshape(24, 20)).add_prefix("c")
    for table, job in [
        (POINTS, lambda given: sheet(observed=given)),
        (times, lambda given: sheet(observed=given)),
        (ELECTRODES[[*"xyz"]], lambda to: sheet(signals={"positions": to}, observed_signals=ecg)),
    ]:
        loss = run(job(table)).loss
        for given in beside(table, {word: value}):
            assert is_right_only_as_printed(run, job(given), loss, word), given


def test_a_known_statement_counts_in_each_place(run, ecg):
    for recording in beside(1000 * ecg, {"fs": 1000, "units": "uV", "gain": 1.0}):
        assert run(sheet(observed_signals=recording)).loss < 1e-20, recording
    for name in "fs", "SR", "samples_per_second":
        for recording in beside(ecg, {name: 500}):
            with pytest.raises(adhex.BadInputError, match="500 Hz its values are 2 ms apart"):
                sheet(observed_signals=recording).check()
    loss = pytest.approx(run(sheet(observed=POINTS)).loss)
    for points in beside(POINTS / [10, 10, 10, 1], {"units": "cm"}):
        # On unlabelled rows, their own attribute would be the unit of the times too.
        if not hasattr(points, "dims") and "h5" not in str(points):
            assert run(sheet(observed=points)).loss == loss, points


def test_names_and_a_clock_beside_the_array_count(run, ecg):
    turned = ecg.iloc[:, ::-1]
    said = {"values": turned.to_numpy(), "leads": list(turned), "t": np.arange(15) / 1000}
    np.savez("case.npz", other_beat=ecg, **said)
    scipy.io.savemat("letters.mat", said)
    scipy.io.savemat("cells.mat", said | {"leads": np.array(said["leads"], object)})
    files = [f"{name}:values" for name in ["case.npz", "letters.mat", "cells.mat"]]
    for recording in *files, *(as_hdf5(turned, at, {"leads": list(turned)}) for at in ["", "/"]):
        assert run(sheet(observed_signals=recording)).loss == 0, recording
    np.savez("slow.npz", **said | {"t": np.arange(15) / 500})
    with pytest.raises(adhex.BadInputError, match=r"dt = 0\.002"):
        sheet(observed_signals="slow.npz:values").check()


def test_the_keys_are_applied_and_saved(run, ecg):
    counts = (1000 * ecg - 7) / 4
    counts.attrs = {"amplifier": "A"}
    keys = {"rate": 1000, "unit": "uV", "gain": 4, "offset": 7}
    for data in counts, counts.to_numpy(), as_text(counts, "amplifier A"):
        result = run(sheet(observed_signals={"data": data} | keys))
        assert result.loss < 1e-20
        result.save(folder := new("result"))
        assert run(f"{folder}/job.json").digest == run(result.job).digest == result.digest
    points = POINTS * [-0.1, -0.1, 0.1, 0.001]
    points.attrs = {"system": "A"}
    keys = {"unit": "cm", "time_unit": "s", "frame": "LPS"}
    for data in points, points.to_numpy(), as_text(points, "system A"):
        result = run(sheet(observed={"data": data} | keys))
        assert result.loss == pytest.approx(run(sheet(observed=POINTS)).loss)
        result.save(folder := new("result"))
        assert run(f"{folder}/job.json").digest == result.digest


@pytest.mark.parametrize(
    ("title", "keys", "cause"),
    [
        ("units: uV", SOUND, "the unit uV, and the job says mV"),
        ("fs = 500", SOUND, "500 Hz"),
        ("", SOUND | {"rate": 500}, "time.trace_interval"),
        ("day 2", {"rate": 1000, "unit": "mV"}, "does not understand"),
        ("", {"unit": "cm"}, "can't be converted"),
        ("", {"frame": "LPS"}, "no meaning"),
        ("", {"gain": 0}, "can't be 0"),
        ("", {"skip": 15}, "can't be skipped"),
        ("", {"rat": 1}, "did you mean"),
    ],
)
def test_the_keys_are_checked(ecg, title, keys, cause):
    with pytest.raises(adhex.BadInputError, match=cause):
        sheet(observed_signals={"data": as_text(ecg, title)} | keys).check()


def test_a_stored_scale_is_applied_once(run, ecg):
    nwb = {"unit": "volts", "conversion": 2e-6, "offset": 0.0, "resolution": -1.0}
    recording = as_hdf5(500 * ecg, "study/beat/values", nwb)
    assert run(sheet(observed_signals=recording)).loss < 1e-20
    with pytest.raises(adhex.BadInputError, match="applied already"):
        sheet(observed_signals={"data": recording, "gain": 2e-6}).check()
    recording = as_hdf5((ecg - 0.2) / 4, "study/beat/values", {"scale": 4, "offset": 0.2})
    assert run(as_printed(sheet(observed_signals=recording), gain=4, offset=0.2)).loss < 1e-20


def test_a_row_of_counts_or_settings_is_no_sample(run, ecg):
    turned = ecg.iloc[:, ::-1]
    channels = "".join(f"\n{lead}\nuV" for lead in turned)
    biopac = (1000 * turned).set_axis([f"CH{i}" for i in range(1, 13)], axis=1)
    title = "study.acq\n1 msec/sample\n12 channels" + channels
    assert run(sheet(observed_signals=as_text(biopac, title))).loss < 1e-20
    for table, above, rows in (biopac, title, [15]), (ecg, "", [1000, 200]):
        under = "".join(",".join([str(cell)] * 12) + "\n" for cell in rows)
        job = sheet(observed_signals=as_text(table, above, under))
        assert run(as_printed(job, skip=len(rows))).loss < 1e-20


def test_points_in_lps_need_their_frame(run, ecg):
    def job(system, sign):
        table = ELECTRODES.assign(x=sign * ELECTRODES.x, y=sign * ELECTRODES.y)
        title = f"# Markups fiducial file version = 4.11\n# CoordinateSystem = {system}"
        return sheet(signals={"positions": as_text(table, title)}, observed_signals=ecg)

    for described in job("RAS", 1), as_printed(job("LPS", -1), frame="LPS"):
        assert run(described).loss < 1e-20
    assert run(as_printed(job("LPS", 1), frame="grid")).loss < 1e-20


def test_a_files_name_must_not_speak_against_it(run, ecg):
    np.save("ecg_uV.npy", 1000 * ecg)
    np.save("ecg_1000Hz.npy", ecg)
    np.save("ecg_40Hz.npy", ecg)
    assert run(as_printed(sheet(observed_signals="ecg_uV.npy"), unit="uV")).loss < 1e-20
    assert run(sheet(observed_signals="ecg_1000Hz.npy")).loss == 0
    assert run(as_printed(sheet(observed_signals="ecg_40Hz.npy"), rate=1000)).loss == 0


def test_a_wavelet_is_heard_too(run):
    def job(title, **interval):
        np.savetxt(name := new("csv"), np.hanning(20), header=title)
        source = {"center": [3, 3, 0], "radius": 0.01, "amplitude": 1, "wavelet": name} | interval
        keys = {
            "kind": "forward",
            "grid": {"shape": [24, 24, 1], "spacing": 0.25},
            "time": {"dt": 5e-5, "steps": 60},
            "model": {"name": "acoustic", "speed": 1500.0},
            "beat": [{"stimulus": [source], "receivers": [[4, 3, 0]]}],
        }
        return adhex.Job(keys)

    clean = run(job("", wavelet_interval=1e-4)).digest
    assert run(job("fs = 10 MHz", wavelet_interval=1e-4)).digest == clean
    assert run(as_printed(job("probe 7", wavelet_interval=1e-4))).digest == clean
    with pytest.raises(adhex.BadInputError, match="give that as wavelet_interval"):
        job("fs = 10 MHz").check()


def in_each_file(values, said):
    np.savez(name := new("npz"), values=values, **said)
    yield f"{name}:values"
    scipy.io.savemat(name := new("mat"), {"values": values} | said)
    yield f"{name}:values"
    yield (name := as_hdf5(values, "study/beat/", said))
    yield h5py.File(name.split(":")[0])["study/beat/values"]


def as_matlab_73(said):
    hdf5storage.savemat(name := new("mat"), said, store_python_metadata=False)
    return f"{name}:values"


def is_left_open(recording, key):
    """The printed line has no value for that key, so it is refused too if it is pasted unread."""
    job = sheet(observed_signals=recording)
    with pytest.raises(adhex.BadInputError, match=f'{key}"?( =|:) "\\?"'):
        job.check()
    with pytest.raises(adhex.BadInputError):
        sheet(observed_signals={"data": recording} | SOUND | {key: "?"}).check()
    return True


def test_cells_of_matlab_73_name_the_traces(run, ecg):
    turned = ecg.iloc[:, ::-1]
    said = {"leads": np.array(list(turned), object), "units": np.array(["uV"] * 12, object)}
    recording = as_matlab_73({"values": 1000 * turned.to_numpy()} | said)
    assert run(sheet(observed_signals=recording)).loss < 1e-20


@pytest.mark.parametrize("name", ["header", "data", "patient", "comments"])
def test_a_variable_that_is_not_read_is_harmless_under_no_name(ecg, name):
    said = {"values": ecg.to_numpy(), name: {"fs": 500}}
    scipy.io.savemat("struct.mat", said)
    np.savez("pickled.npz", **said)
    assert is_left_open("struct.mat:values", "rate")
    assert is_left_open("pickled.npz:values", "rate")


def test_no_value_is_proposed_against_the_file(ecg):
    for title, key in [
        ("gain = 200", "gain"),
        ("baseline: 1024", "offset"),
        ("units: mikrovolt", "unit"),
        ("Sampling rate: 500 Hz, filtered", "rate"),
        ("Alle Werte in uV", "unit"),
        ("alle zwei Millisekunden", "rate"),
        ("mal tausend", "gain"),
    ]:
        assert is_left_open(as_text(ecg, "# a line\n" * 3 + f"# {title}"), key)
        with pytest.raises(adhex.BadInputError, match=title[:10]):
            sheet(observed_signals=as_text(ecg, f"# a line\n# {title}")).check()
    assert is_left_open(as_hdf5(ecg, "settings/", {"fs": 500}), "rate")
    nwb = as_hdf5(ecg, "study/beat/", {"starting_time": 0.0})
    with h5py.File(nwb.split(":")[0], "a") as file:
        file["study/beat/starting_time"].attrs["rate"] = 500.0
    assert is_left_open(nwb, "rate")


def test_a_matrix_may_be_a_calibration_or_a_clock(run, ecg):
    values = ecg.to_numpy()
    tables = [{"cal": np.full(shape, 5.0)} for shape in [(12, 2), (6, 12), (12, 256), (12, 3, 2)]]
    for said in *tables, {"t": 2.0 * np.indices(values.shape)[0]}:
        for recording in in_each_file(values, said):
            assert is_left_open(recording, "gain"), recording
    others = {"second": values, "electrodes": np.ones((12, 3)), "mask": np.ones((24, 20))}
    others["raw"] = np.ones((5000, 12))
    for recording in in_each_file(values, others):
        assert run(sheet(observed_signals=recording)).loss == 0


def test_so_may_a_lesser_array_of_the_same_name(run, ecg):
    name = as_hdf5(ecg, "study/clock/", {"values": 2.0 * np.arange(15)})
    for recording in name, h5py.File(name.split(":")[0])["study/beat/values"]:
        with pytest.raises(adhex.BadInputError, match="clock/values = 0 2 4"):
            sheet(observed_signals=recording).check()
    assert run(sheet(observed_signals=as_hdf5(ecg, "study/next/", {"values": ecg}))).loss == 0


def test_a_name_counts_in_any_spelling_and_within_the_file(run, ecg):
    microvolts = 1000 * ecg.to_numpy()
    np.save("ecg_microvolts.npy", microvolts)
    np.savez("only.npz", ecg_uV=microvolts)
    scipy.io.savemat("only.mat", {"ecg_uV": microvolts})
    for file, member in ("only.h5", "uV/ecg"), ("ecg_uV.h5", "a/b"):
        with h5py.File(file, "w") as written:
            written[member] = microvolts
    for name in "ecg_microvolts.npy", "only.npz", "only.mat", "only.h5", "ecg_uV.h5:a/b":
        assert run(as_printed(sheet(observed_signals=name), unit="uV")).loss < 1e-20, name
    named = sheet(observed_signals=xr.DataArray(microvolts / 10, name="ecg_uV"))
    with pytest.raises(adhex.BadInputError, match='"unit = uV", which adhex does not understand'):
        named.check()
    for name in (
        "ecg_fs500",
        "ecg_500_Hz",
        "ecg500Hz",
        "ecg_0.5kHz",
        "ecg_2ms",
        "ecg-dt500us",
        "II_2_msec",
    ):
        np.save(f"{name}.npy", ecg)
        assert is_left_open(f"{name}.npy", "rate")
    for name in "ecg_1ms", "ecg_400ms", "ecg_10s", "rabbit3_day2", "ecg_12msp", "paced_2.5Hz":
        np.save(f"{name}.npy", ecg)
        assert run(sheet(observed_signals=f"{name}.npy")).loss == 0


def test_a_last_v_in_a_title_may_be_the_unit(run, ecg):
    job = sheet(observed_signals=as_text(ecg / 1000, "Voltage/V"))
    assert run(as_printed(job, unit="V")).loss < 1e-20


@pytest.mark.parametrize("figure", [1, 4.88, 200])
def test_a_row_of_one_figure_is_no_sample(run, ecg, figure):
    recording = as_text(1000 * ecg, "units: uV", ",".join([str(figure)] * 12) + "\n")
    assert run(as_printed(sheet(observed_signals=recording), skip=1)).loss < 1e-20


@pytest.mark.parametrize("summary", ["median", "max", "min", "mean"])
def test_a_last_row_of_summaries_needs_no_known_label(summary):
    points = POINTS.assign(name=["P1", "P2", "P3", "P4"])
    for label in "Wert", "":
        table = pd.concat([points, POINTS.agg([summary]).assign(name=label)])
        for columns in table, table[["name", *POINTS]]:
            with pytest.raises(adhex.BadInputError, match="may sum up the others"):
                sheet(observed=as_text(columns)).check()
    sheet(observed=as_text(POINTS.assign(name=list("ABCD")))).check()


def test_a_lone_traces_name_is_heard_too(ecg):
    sheet(signals={"leads": ["V1"]}, observed_signals=ecg["V1"]).check()
    with pytest.raises(adhex.BadInputError, match='"V1_counts", which adhex does not understand'):
        sheet(signals={"leads": ["V1"]}, observed_signals=ecg["V1"].rename("V1_counts")).check()


def test_signals_that_cannot_be_millivolts_need_their_unit(run, ecg, request):
    size = 1.5 / ecg.abs().max(axis=None)  # As large as a real ECG.

    def job(values, kind="gradient", **keys):
        np.save(name := new("npy"), values)
        return sheet(kind, {"voltage_scale": 100 * size}, observed_signals=name, **keys)

    counts = np.round(100 * size * ecg)
    assert run(as_printed(job(counts), gain=0.01)).loss < 1e-3
    assert run(as_printed(job(1000 * size * ecg), unit="uV")).loss < 1e-20
    for gain in "fit", 100:
        assert run(job(counts, signal_gain=gain)).loss < 1e-3
    request.getfixturevalue("doubting")
    with pytest.raises(adhex.BadInputError, match="look like volts"):
        run(job(size * ecg / 1000))


@pytest.mark.parametrize("name", ["lat_frames", "lat_500Hz", "lat_2ms"])
def test_a_maps_name_may_say_that_it_counts_frames(run, name):
    times = np.linspace(1, 14, 480).reshape(24, 20)
    np.save(f"{name}.npy", times / 2)
    described = as_printed(sheet(observed=f"{name}.npy"), gain=2)
    np.save("lat_paced_5Hz.npy", times)
    assert run(described).loss == run(sheet(observed=times)).loss
    assert run(described).loss == run(sheet(observed="lat_paced_5Hz.npy")).loss


def test_a_column_of_points_may_be_a_setting(run):
    loss = run(sheet(observed=POINTS)).loss
    for column in {"fs": 500}, {"Takt": 2.0}, {"gain": [1, 2, 1, 2]}, {"note": "at 500Hz"}:
        for table in POINTS.assign(**column), as_text(POINTS.assign(**column)):
            assert is_right_only_as_printed(run, sheet(observed=table), loss, *column)
    plain = POINTS.assign(
        beat=7, region=3, catheter="grid", bipolar=[0.4, 1.2, 2.5, 0.8], valid=1, tag=0
    )
    plain = plain.assign(**{"Cycle length (ms)": 600, "WOI from": -100, "Impedance": -10000})
    assert run(sheet(observed=as_text(plain))).loss == loss


def test_a_harmless_form_hides_no_statement(run, ecg):
    for title in "patient: uV", "subject: V", "version: 500Hz", "author 2ms", "study_uV.acq":
        assert is_left_open(as_text(ecg, f"# {title}"), "unit")
    for title in "patient: 7", "subject: rabbit_3", "date: 2020-02-24", "author: Ana":
        assert run(sheet(observed_signals=as_text(ecg, f"# {title}"))).loss == 0


@pytest.mark.parametrize("seed", range(5))
def test_a_row_of_the_traces_size_is_no_sample(ecg, seed):
    random = np.random.default_rng(seed)
    time = np.arange(60)[:, None]
    waves = random.uniform(-1, 1, 12) * np.exp(-(((time - 30) / 6) ** 2))
    recorded = pd.DataFrame(waves + random.normal(0, 0.005, waves.shape), columns=TWELVE)
    for table in recorded, ecg:
        sheet(observed_signals=as_text(table)).check()
        for rows in 1, 2:
            settings = random.uniform(0.3, 1, (rows, 12)) * table.abs().max(axis=None)
            under = pd.DataFrame(settings).to_csv(header=False, index=False)
            assert is_left_open(as_text(table, under=under), "skip")


def test_an_ecg_may_have_eight_or_fifteen_leads(run, ecg):
    eight = ecg[["V6", "II", "I", *TWELVE[6:11]]]
    fifteen = ecg.rename(columns=str.lower).assign(vx=0.1, vy=0.2, vz=ecg["I"])
    for table, note in (eight, "not recorded: III, aVR, aVL, aVF"), (fifteen, "not used: vx, vy"):
        for recording in table, table.T, as_text(table.reset_index(names="time")):
            job = sheet(observed_signals=recording)
            assert run(job).loss == 0 and note in str(job.check()["notes"])
    unnamed = sheet(observed_signals=np.ones((9, 15)))
    unnamed.keys["signals"] = {"positions": POSITIONS}
    unnamed.check()
    assert run(sheet(observed_signals=eight.assign(V6=2 * eight.V6))).loss > 0
    for table in ecg.assign(Zeit=2.0 * ecg.index), eight.rename(columns={"I": "-I"}):
        with pytest.raises(adhex.BadInputError):
            sheet(observed_signals=table).check()


@pytest.mark.parametrize(
    ("heading", "units", "clock"),
    [
        ("", "", "0 days 00:00:00.{:03d}000"),
        ("'sample #'", "", "{}"),
        ("'Elapsed time'", "'hh:mm:ss.mmm'" + ",'mV'" * 12 + "\n", "'0:00.{:03d}'"),
        ("Sample Index", "", "{}.0"),
    ],
)
def test_an_exported_clock_is_read_and_checked(run, ecg, heading, units, clock):
    table = ecg.rename(columns="'{}'".format) if "'" in heading else ecg.copy()
    table.insert(0, heading, [clock.format(ms) for ms in ecg.index])
    assert run(sheet(observed_signals=as_text(table, under=units))).loss == 0
    with pytest.raises(adhex.BadInputError, match="apart"):
        sheet(observed_signals=as_text(table[::2], under=units)).check()
