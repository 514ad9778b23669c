"""`python -m adhex.ecg`, on strips whose beats are known."""

import re
from functools import partial
from pathlib import Path

import adhex
import numpy as np
import pandas as pd
import pydicom
import pytest
import wfdb
from adhex._heart_rules import _ELECTRODES_MM
from adhex.ecg import main
from pydicom.dataset import Dataset, FileMetaDataset
from scipy import ndimage, signal

EIGHT = ["I", "II", "V1", "V2", "V3", "V4", "V5", "V6"]
TWELVE = ["I", "II", "III", "aVR", "aVL", "aVF", *EIGHT[2:]]
RATE = 500
LOW_PASS = signal.butter(2, 40, fs=RATE, output="sos")
SINUS = "NNNVNNNNVNN"


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def beat(ms, kind="N"):
    """Eight leads in mV. The complex begins at 0 ms, and an ectopic one is wide, with no P wave."""
    width = 90 if kind == "N" else 160
    waves = [(0, 0.4 * width, 0.3), (0.15 * width, 0.6 * width, 1.2), (0.5 * width, width / 2, 0.6)]
    waves += [(width + 90, 200, 0.3), (-170, 100, 0.1 * (kind == "N"))]
    random = np.random.default_rng(ord(kind))
    return sum(
        np.outer(
            np.sin(np.pi * ((ms - start) / length).clip(0, 1)) ** 1.5, size * random.normal(size=8)
        )
        for start, length, size in waves
    )


def strip(kinds=SINUS, seed=0, shape=beat):
    """10 s with wander, mains and noise, through a recorder's filter; and the beats' onsets."""
    random = np.random.default_rng(seed)
    early = np.array([kind == "V" for kind in kinds])
    onsets = 420 + 860 * np.arange(len(kinds)) + random.normal(0, 25, len(kinds)) - 330 * early
    ms = np.arange(10 * RATE) * 1000 / RATE
    values = sum(shape(ms - onset, kind) for onset, kind in zip(onsets, kinds, strict=True))
    for hz, size in (0.11, 0.6), (0.27, 0.25), (50, 0.02):
        values += size * np.sin(2e-3 * np.pi * hz * ms[:, None] + random.uniform(0, 7, 8))
    values += random.normal(0, 0.015, values.shape)
    values = signal.sosfilt(LOW_PASS, values - values[0], axis=0) + random.normal(0, 1, 8)
    return pd.DataFrame(values, columns=EIGHT), onsets


def with_twelve(table):
    one, two = table["I"], table["II"]
    limbs = {"III": two - one, "aVR": -(one + two) / 2, "aVL": one - two / 2, "aVF": two - one / 2}
    return table.assign(**limbs)[TWELVE]


def ecg(command):
    name = f"beat{len(list(Path().iterdir()))}.csv"
    assert main([*command.split(), "--out", name]) == 0
    return pd.read_csv(name, index_col=0).rename(columns=lambda lead: lead.removesuffix(" (mV)"))


def of_table(table, options=""):
    table.to_csv("strip.csv", index=False)
    return ecg(f"strip.csv --rate {RATE} {options}")


def compare(median, kind="N", ms=400, leads=8):
    """When it begins on the true beat's clock, and its relative error over the first `ms`."""
    errors = {}
    for late in np.arange(-15, 15, 0.25):
        true = signal.sosfilt(LOW_PASS, beat(np.arange(-100, ms, 2) + late, kind), axis=0)[50:]
        true = true[:, :leads]
        errors[late] = np.linalg.norm(median[EIGHT[:leads]][:ms:2] - true) / np.linalg.norm(true)
    return min(errors, key=errors.get), min(errors.values())


@pytest.mark.parametrize("seed", range(4))
def test_a_strip_gives_its_sinus_beat(seed, capsys):
    table, onsets = strip(seed=seed)
    late, error = compare(of_table(table))
    assert 0 <= late < 8  # The filter itself delays the beat by 6 ms.
    assert error < 0.04
    begins = re.search(r"median of 9 beats, which begin at (.*) s", capsys.readouterr().out)[1]
    normal = onsets[[kind == "N" for kind in SINUS]]
    assert 1000 * np.array(begins.split(", "), float) == pytest.approx(normal + late, abs=1.5)


@pytest.mark.parametrize("kinds", ["NVNVNVNVNVN", "VNVNVNVNVNV"])
def test_bigeminy_gives_the_sinus_beat_unless_the_other_is_chosen(kinds):
    table, onsets = strip(kinds)
    assert compare(of_table(table), ms=100)[1] < 0.06
    ectopic = of_table(table, f"--like {onsets[kinds.index('V', 1)] / 1000}")
    assert compare(ectopic, "V", 170)[1] < 0.08


def test_hum_spikes_and_a_noisy_lead_do_not_move_the_onset(capsys):
    table, onsets = strip()
    hum = table.add(0.3 * np.sin(2 * np.pi * 60 * table.index / RATE), axis=0)
    buzz = hum.add(0.08 * np.sin(2 * np.pi * 180 * table.index / RATE), axis=0)
    paced = table.copy()
    paced.iloc[np.round(onsets / 2).astype(int) - 2] += np.linspace(-5, 5, 8)
    for harmed in hum, buzz, paced:
        late, error = compare(of_table(harmed))
        assert 0 <= late < 8 and error < 0.05
    noise = np.random.default_rng(0).normal(size=len(table))
    assert of_table(table.assign(V7=noise)).equals(of_table(table))
    assert '"V7" is far noisier' in capsys.readouterr().out


def test_a_tall_t_wave_is_no_beat(capsys):
    def shape(ms, kind):
        return beat(ms) + 1.5 * np.exp(-(((ms[:, None] - 310) / 42) ** 2))

    median = of_table(strip("N" * 11, shape=shape)[0])
    assert compare(median, ms=150)[1] < 0.04 and len(median) > 500
    assert "left out" not in capsys.readouterr().out


def level_topped(ms, kind, steep_at=150, height=1):
    waves = [(0, 220, [height, -height] * 4), (steep_at, 60, [2, 2, -2, -2] * 2)]
    return sum(
        np.outer(np.sin(np.pi * ((ms - start) / length).clip(0, 1)) ** 1.5, sizes)
        for start, length, sizes in [*waves, (260, 200, [-0.3, 0.3] * 4)]
    )


def test_a_wide_complex_may_be_steepest_at_its_end(capsys):
    table, onsets = strip("N" * 11, shape=level_topped)
    of_table(table)
    first = re.search(r"begin at ([\d.]+)", capsys.readouterr().out)[1]
    assert 0 < 1000 * float(first) - onsets[0] < 20


def refusal(table, capsys):
    table.to_csv("strip.csv", index=False)
    assert main(["strip.csv", "--rate", str(RATE), "--out", "refused.csv"]) == 2
    return capsys.readouterr().err


def regular(shape, cycle):
    """A strip with a complex at 1 s."""
    ms = np.arange(10 * RATE) * 1000 / RATE
    values = sum(shape(ms - onset, "N") for onset in 1000 + cycle * np.arange(-4, 30))
    values += np.random.default_rng(cycle).normal(0, 0.015, values.shape)
    return pd.DataFrame(signal.sosfilt(LOW_PASS, values, axis=0), columns=EIGHT)


def assert_a_given_onset_gives_the_beat(table):
    median = of_table(table, "--window 0.3 9 --onset 1 --electrodes-checked")
    true = table[500:600] - table[488:498].mean()
    assert abs(median[:200:2].to_numpy() - true).max(axis=None) < 0.1


@pytest.mark.parametrize(
    ("cycle", "steep_at", "height"),
    [(420, 150, 1), (470, 120, 1.5), (800, 140, 0.4), (480, 150, 0.4)],
)
def test_a_level_top_is_no_rest(cycle, steep_at, height, capsys):
    table = regular(partial(level_topped, steep_at=steep_at, height=height), cycle)
    of_table(table, "--electrodes-checked")
    assert 0 <= lateness(capsys, cycle) < 20
    assert_a_given_onset_gives_the_beat(table)


@pytest.mark.parametrize(("cycle", "steep_at", "height"), [(360, 150, 1), (380, 140, 0.4)])
def test_an_onset_that_follows_no_rest_must_be_given(cycle, steep_at, height, capsys):
    table = regular(partial(level_topped, steep_at=steep_at, height=height), cycle)
    assert "--onset SECONDS" in refusal(table, capsys)
    assert_a_given_onset_gives_the_beat(table)


def with_first_wave(ms, kind, height):
    """A narrow beat, which a level wave of that many mV leads by 90 ms."""
    first = np.sin(np.pi / 2 * np.interp(ms, [0, 50, 90, 180], [0, 1, 1, 0])) ** 2
    later = np.where(ms < 90, -999, np.maximum(ms - 90, 1.8 * ms - 234))
    return beat(later) + np.outer(first, [height, -height] * 4)


def lateness(capsys, cycle):
    """Of the onset that was printed for a regular strip."""
    begins = re.search(r"begin at ([\d.]+)", capsys.readouterr().out)[1]
    return (1000 * float(begins) - 1000 + 20) % cycle - 20


@pytest.mark.parametrize("cycle", [400, 480, 700])
def test_a_low_first_wave_is_part_of_its_complex(cycle, capsys):
    of_table(regular(partial(with_first_wave, height=0.35), cycle))
    assert 0 <= lateness(capsys, cycle) < 20


def test_a_first_wave_that_may_be_the_atrias_needs_an_option(capsys):
    assert "--onset" in refusal(regular(partial(with_first_wave, height=0.2), 420), capsys)


def test_a_first_wave_after_a_short_rest_is_not_cut_off(capsys):
    """The complex's tail and the T wave pass through that wave's level, so it is no new one."""

    def shape(ms, kind):
        first = np.sin(np.pi / 2 * np.interp(ms, [0, 45, 175, 240], [0, 1, 1, 0])) ** 2
        waves = [(90, 80, [2, 2, -2, -2] * 2), (185, 125, [0.5, -0.2, 0.3, 0.1] * 2)]
        return np.outer(first, [0.4, -0.4] * 4) + sum(
            np.outer(np.sin(np.pi * ((ms - start) / length).clip(0, 1)) ** 1.5, sizes)
            for start, length, sizes in waves
        )

    table = regular(shape, 335)
    assert "--onset SECONDS" in refusal(table, capsys)
    assert_a_given_onset_gives_the_beat(table)


@pytest.mark.parametrize("cycle", [340, 420])
def test_a_fast_rhythm_that_rests_needs_no_option(cycle, capsys):
    of_table(regular(beat, cycle))
    assert 0 <= lateness(capsys, cycle) < 8


def with_spikes(table, onsets, spikes, hz, order=2, run=signal.sosfilt):
    """Each spike is a sample of about its mV, which comes its ms before each complex."""
    random, values = np.random.default_rng(hz), np.zeros(table.shape)
    for early, mv in spikes.items():
        sizes = np.outer(random.uniform(0.8, 1.2, len(onsets)), mv * random.normal(size=8))
        values[np.round((onsets - early) * RATE / 1000).astype(int)] += sizes
    return table + run(signal.butter(order, hz, fs=RATE, output="sos"), values, axis=0)


@pytest.mark.parametrize(
    "low_pass", [(40,), (150,), (35, 1), (100, 4), (40, 2, signal.sosfiltfilt)], ids=range(5)
)
def test_a_pacemakers_spikes_are_no_part_of_the_beat(low_pass):
    table, onsets = strip("V" * 11)
    for spikes in {30: 3}, {45: 0.5}, {10: 3}, {40: 15}, {190: 6, 30: 2}, {30: 3, -20: 3}:
        late, error = compare(of_table(with_spikes(table, onsets, spikes, *low_pass)), "V")
        # A complex that follows its stimulus at once may be taken from there.
        assert (-10 if 10 in spikes else -3) < late < 12 and error < 0.05, spikes


@pytest.mark.parametrize(
    ("hz", "share", "ms", "early", "leads"),
    [(40, 0.01, 60, 40, 8), (150, 0.05, 20, 40, 8), (40, 0.05, 20, 10, 8), (150, 0.05, 20, 30, 3)],
)
def test_a_spikes_slow_tail_is_no_part_of_the_beat(hz, share, ms, early, leads):
    table, onsets = strip("V" * 11)
    spikes = with_spikes(0 * table, onsets, {early: 15}, hz)
    tails = share * signal.lfilter([0, 1], [1, -np.exp(-1000 / RATE / ms)], spikes, axis=0)
    late, error = compare(of_table((table + spikes - tails).iloc[:, :leads]), "V", leads=leads)
    assert 0 <= late < 12 and error < 0.05


def test_a_paced_beats_baseline_does_not_lie_on_a_faint_first_wave():
    def shape(ms, kind):
        faint = np.sin(np.pi / 2 * np.interp(ms, [-55, -25, 0, 60], [0, 1, 1, 0])) ** 2
        return beat(ms, kind) + np.outer(faint, [0.09, -0.09] * 4)

    table, onsets = strip("V" * 11, shape=shape)
    median = of_table(with_spikes(table, onsets, {62: 3}, 150))
    assert abs(median[250:280].mean()).max() < 0.04, "the ST segment is at rest"


def test_an_atrial_spike_that_rings_is_no_complex():
    table, onsets = strip("V" * 11)
    spikes = with_spikes(0 * table, onsets, {200: 30}, 240)
    ringing = ndimage.convolve1d(spikes, signal.firwin(61, 35, fs=RATE), axis=0)
    late, error = compare(of_table(table + ringing), "V")
    assert 0 <= late < 12 and error < 0.05


def test_spikes_that_hide_their_complex_are_refused(capsys):
    table, onsets = strip("N" * 11)
    hidden = with_spikes(table, onsets, {-25: 40, -60: 40}, 40)[["I", "II"]]
    assert "can't be told from the complex" in refusal(hidden, capsys)


def test_a_pulse_that_may_be_the_hearts_own_needs_an_option(capsys):
    table, onsets = strip("V" * 11)
    tall = with_spikes(table, onsets, {-60: 4}, 40)
    assert compare(of_table(tall), "V")[1] < 0.05
    assert compare(of_table(tall, "--paced no"), "V")[1] > 0.08
    fused = with_spikes(table, onsets, {-60: 1.5}, 40)
    assert "--paced yes or --paced no" in refusal(fused, capsys)
    assert compare(of_table(fused, "--paced yes"), "V")[1] < 0.03
    assert compare(of_table(fused, "--paced no"), "V")[1] > 0.06


def of_dipoles(seed, has_sinus_axis=False):
    """The shape of a beat in each electrode: RA, LA, LL, V1 to V6, and the right leg."""
    random = np.random.default_rng(seed)
    places = np.array([*_ELECTRODES_MM.values(), (20, 10, -150)]) + random.normal(0, 8, 3)
    axis = [1.5, 0.5, -1] if has_sinus_axis else random.normal(size=3)
    waves = [
        (-170, 100, [0, 0, 30], [0.5, -0.1, -0.4]),
        (200, 200, [0, 0, 0], random.normal(size=3)),
    ]
    for start in range(0, 80, 16):
        waves.append((start, 60, random.normal(0, 15, 3), axis + random.normal(size=3)))

    def shape(ms):
        return sum(
            np.outer(
                np.sin(np.pi * ((ms - start) / length).clip(0, 1)) ** 1.5,
                3e3 * (places - at) @ moment / np.linalg.norm(places - at, axis=1) ** 3,
            )
            for start, length, at, moment in waves
        )

    return shape


def recorded(shape, first=0, second=0):
    """With those two electrodes exchanged."""

    def leads(ms, kind):
        at = shape(ms)
        at[:, [first, second]] = at[:, [second, first]]
        return np.c_[at[:, 1:3] - at[:, :1], at[:, 3:9] - at[:, :3].mean(axis=1, keepdims=True)]

    return regular(leads, 800)


def test_exchanged_electrodes_are_named(capsys):
    shape = of_dipoles(0, has_sinus_axis=True)
    sound = recorded(shape)
    for table, cause in [
        (recorded(shape, 0, 1), "two arms' electrodes"),
        (recorded(shape, 0, 9), "right arm and a leg"),
        (recorded(shape, 1, 9), "left arm and a leg"),
        (recorded(shape, 4, 7), "V2 and V5 are exchanged"),
        (recorded(shape, 5, 6), "V3 and V4 are exchanged"),
        (recorded(shape, 0, 2), "right arm and the left leg"),
        (recorded(shape, 1, 4), "left arm and V2"),
        (recorded(shape, 5, 6).drop(columns="V1"), "V3 and V4 are exchanged"),
        (sound.assign(V1=-sound.V1), "V1 is inverted"),
        (sound.assign(V5=-sound.V5), "V5 is inverted"),
    ]:
        assert cause in refusal(table, capsys)
        of_table(table, "--electrodes-checked")


def test_a_beat_of_any_axis_is_no_exchange():
    for seed in range(15):
        of_table(recorded(of_dipoles(seed)))


def test_wfdb_may_have_several_samples_of_a_lead_in_a_frame():
    table = strip()[0]
    channels = [*table.to_numpy().T.round(3), np.arange(1250.0) % 9]
    keys = {"formats": ["16"] * 9, "adc_gain": [1000] * 9, "baseline": [0] * 9}
    keys |= {"channel_names": [*EIGHT, "ABP"], "units": ["mV"] * 8 + ["mmHg"]}
    wfdb.write_signals(
        "record", channels, fs=RATE / 4, kind="physical", samples_per_frame=[4] * 8 + [1], **keys
    )
    assert (ecg("record") - of_table(table.round(3))).abs().max(axis=None) < 1e-5


def write_wfdb(table, unit="mV", gain=2000):
    count = table.shape[1]
    keys = {"formats": ["16"] * count, "adc_gain": [gain] * count, "baseline": [7] * count}
    keys |= {"channel_names": list(table), "units": [unit] * count}
    wfdb.write_signals("record", table.to_numpy(), fs=RATE, kind="physical", **keys)


def item(**keys):
    made = Dataset()
    made.update(keys)
    return made


def write_dicom(table):
    def group(values):
        channels = [
            item(
                ChannelSourceSequence=[item(CodeValue=f"2:{code}", CodeMeaning="Ableitung")],
                ChannelSensitivity=2.5,
                ChannelSensitivityUnitsSequence=[item(CodeValue="uV")],
                FilterHighFrequency=40,
            )
            for code in [1, 2, 61, 62, 63, 64, 3, 4, 5, 6, 7, 8]
        ]
        return item(
            NumberOfWaveformChannels=12,
            NumberOfWaveformSamples=len(values),
            SamplingFrequency=RATE,
            ChannelDefinitionSequence=channels,
            WaveformBitsAllocated=16,
            WaveformSampleInterpretation="SS",
            WaveformData=np.round(400 * values).astype("<i2").tobytes(),
        )

    record = item(WaveformSequence=[group(-table.to_numpy()[:600]), group(table.to_numpy())])
    record.SOPClassUID, record.SOPInstanceUID = pydicom.uid.TwelveLeadECGWaveformStorage, "1.2.3"
    record.file_meta = FileMetaDataset()
    record.file_meta.TransferSyntaxUID = pydicom.uid.ExplicitVRLittleEndian
    record.save_as("IM0001", enforce_file_format=True)


def test_each_export_gives_the_same_beat(capsys):
    table = with_twelve(strip()[0])
    clean = of_table(table)
    fifteen = table.rename(columns=str.lower).assign(vx=table.V6, vy=table.aVF, vz=-table.V2)
    write_wfdb(1000 * fifteen, "uV", 2)
    write_dicom(table)
    seconds = pd.Index(12.5 + table.index / RATE, name="time")
    table.set_axis(seconds).iloc[:, ::-1].to_csv(
        "german.csv", sep=";", decimal=",", encoding="utf-8-sig"
    )
    table.set_axis(pd.to_timedelta(2 * table.index, "ms")).to_csv("elapsed.csv")
    cabrera = table.assign(aVR=-table.aVR).rename(columns={"aVR": "-aVR"})
    (1000 * cabrera).round().add_prefix("Lead ").add_suffix(" (uV)").to_csv("uv.tsv", sep="\t")
    (400 * table).round().assign(Resp=table.index % 7).to_csv("counts.txt", index=False)
    for command in [
        *("record", "record.hea", "record.dat", "IM0001", "german.csv", "elapsed.csv"),
        "uv.tsv --rate 500",
        "counts.txt --rate 500 --gain 2.5 --unit uV",
    ]:
        median = ecg(command)
        assert list(median) == TWELVE + ["VX", "VY", "VZ"] * command.startswith("record")
        assert (median[TWELVE] - clean).abs().max(axis=None) < 0.02, command
        assert ("low_pass = 40" in capsys.readouterr().out) == (command == "IM0001")


def test_a_dicom_files_filter_groups_and_delays_are_heard(capsys):
    write_dicom(with_twelve(strip()[0]))
    record = pydicom.dcmread("IM0001")
    short, long = (group.ChannelDefinitionSequence for group in record.WaveformSequence)
    short[0].ChannelSourceSequence = [item(CodeValue="2:9", CodeMeaning="V7")]
    for channel in long:
        channel.update({"FilterLowFrequency": 150, "FilterHighFrequency": 0.05})
    record.save_as("filtered.dcm")
    ecg("filtered.dcm")
    assert "low_pass = 150" in (said := capsys.readouterr().out) and '"V7" is in another' in said
    long[7].ChannelOffset = 0.02
    record.save_as("delayed.dcm")
    assert main(["delayed.dcm", "--out", "beat.csv"]) == 2
    assert "0.02 s apart" in capsys.readouterr().err


def test_gaps_and_dead_leads_are_left_out(capsys):
    table = strip()[0]
    table.iloc[600:700, 2] = np.nan
    assert compare(of_table(table))[1] < 0.06
    assert "median of 8 beats" in capsys.readouterr().out
    assert list(of_table(table.assign(V6=0.0))) == EIGHT[:-1]
    assert "is flat" in capsys.readouterr().out
    fallen_off = table.V6.where(table.index < 1800, 0)
    clipped = table.V6.clip(*table.V6.quantile([0.03, 0.97]))
    for lead, note in (fallen_off, "mostly missing"), (clipped, "clipped peaks"):
        assert list(of_table(table.assign(V6=lead))) == EIGHT[:-1]
        assert note in capsys.readouterr().out
    part = of_table(table, "--window 3.5 6.9 --lead-in 20")
    assert "median of 4 beats, which begin at 3.8" in capsys.readouterr().out
    assert compare(part[20:])[1] < 0.08


def test_bad_input_names_its_cause_and_writes_nothing(capsys):
    table = with_twelve(strip()[0])
    noise = pd.DataFrame(np.random.default_rng(0).normal(0, 0.1, (5000, 8)), columns=EIGHT)
    tables = {
        "plain": table,
        "counts": (200 * table).round(),
        "noise": noise,
        "short": table[:100],
        "swapped": table.rename(columns={"I": "II", "II": "I"}),
        "cabrera": table.assign(aVR=-table.aVR),
        "exchanged": table.rename(columns={"aVL": "aVF", "aVF": "aVL"}),
        "halved": table.rename(columns={"V2": "V2 (x0.5)"}),
        "tiny": table / 1000,
        "numbered": table.set_axis([f"ch{i}" for i in range(12)], axis=1),
        "timed": table.assign(time=2 * table.index),
    }
    for name, one in tables.items():
        one.to_csv(f"{name}.csv", index=False)
    Path("titled.csv").write_text("# Werte mal 4\n" + Path("plain.csv").read_text())
    write_wfdb(table)
    Path("record.dat").write_bytes(Path("record.dat").read_bytes()[:50_000])
    write_dicom(table)
    Path("cut.dcm").write_bytes(Path("IM0001").read_bytes()[:90_000])
    for command, cause in [
        ("plain.csv", "--rate"),
        ("plain.csv --rate 50", "samples a second"),
        ("plain.csv --rate 500 --window 20 30", "within the record"),
        ("plain.csv --rate 500 --like 50", "no whole beat"),
        ("counts.csv --rate 500", "whole numbers"),
        ("titled.csv --rate 500", "Werte mal 4"),
        ("timed.csv --rate 250", "2 ms apart"),
        ("noise.csv --rate 500", "no whole beat"),
        ("short.csv --rate 500", "too short"),
        ("swapped.csv --rate 500", "not the sum"),
        ("cabrera.csv --rate 500", "aVR is not the sum"),
        ("exchanged.csv --rate 500", "not the sum"),
        ("halved.csv --rate 500", "differ in their brackets"),
        ("tiny.csv --rate 500", "unit and gain"),
        ("numbered.csv --rate 500", "such as II or V1"),
        ("record.hea", "can't be read as WFDB"),
        ("cut.dcm", "can't be read as DICOM"),
        ("IM0001 --rate 500", "for a table"),
        ("absent.dcm", "no file"),
    ]:
        assert main([*command.split(), "--out", "beat.csv"]) == 2
        assert cause in capsys.readouterr().err, command
        assert not Path("beat.csv").exists()
    assert main(["IM0001", "--out", "plain.csv"]) == 2


def test_a_fit_takes_the_beat_with_no_further_key(local, doubting):
    places = [[-150, 0, 150], [120, 0, 150], [45, 0, -300]]
    places += [[40 * np.sin(turn), 40 * np.cos(turn), 15] for turn in np.arange(6)]
    stimulus = {"center": [0, 0, 0], "radius": 3, "duration": 2, "amplitude": 0.5}
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": [50, 40, 1], "spacing": 0.6},
            "time": {"duration": 100.0, "trace_interval": 1},
            "tissue": {"sigma_l": 0.4, "sigma_t": 0.4},
            "signals": {
                "positions": places,
                "names": ["RA", "LA", "LL", *EIGHT[2:]],
                "leads": "12-lead",
            },
            "beat": [{"stimulus": [stimulus]}],
        }
    )
    true = pd.DataFrame(local.run(job).signals().T, columns=TWELVE)[EIGHT]
    gain = 1.5 / true.abs().max(axis=None)

    def shape(ms, kind):
        own = [np.interp(ms, true.index, gain * true[lead], 0, 0) for lead in EIGHT]
        return np.transpose(own) if kind == "N" else beat(ms, kind)

    strip(shape=shape)[0].to_csv("strip.csv", index=False)
    assert main(["strip.csv", "--rate", "500", "--out", "beat.csv"]) == 0
    recorded = {"stimulus": [stimulus | {"pinned": True}], "observed_signals": "beat.csv"}
    np.save("regions.npy", np.ones((50, 40)))
    fit = {"parameters": ["scale"], "regions": "regions.npy", "bounds": {"scale": [0.4, 2]}}
    guess = {"sigma_l": 0.55, "sigma_t": 0.55}
    result = local.run(job.replace(kind="fit", beat=[recorded], tissue=guess, fit=fit))
    assert result["sigma_l"].mean() == pytest.approx(0.4, rel=0.05)


@pytest.mark.parametrize(("height", "late"), [(2.5, 330), (4, 420)])
def test_a_t_wave_that_outgrows_its_complex_is_neither_the_beat_nor_cut_off(height, late, capsys):
    def shape(ms, kind):
        return 0.5 * beat(ms, "V") + height / 2 * np.exp(-(((ms[:, None] - late) / 60) ** 2))

    median = of_table(regular(shape, 750), "--electrodes-checked")
    assert 0 <= lateness(capsys, 750) < 15
    assert median.iloc[late - 10].mean() == pytest.approx(height / 2, rel=0.15)


def test_a_lone_ectopic_beat_loses_its_wander():
    table, onsets = strip("NNNNNVNNNNN")
    table = table.add(np.sin(2 * np.pi * 0.2 * (table.index / RATE - onsets[5] / 1000)), axis=0)
    assert compare(of_table(table, f"--like {onsets[5] / 1000}"), "V", 170)[1] < 0.1


def test_an_electrode_that_has_come_off_is_left_out(capsys):
    table = strip()[0]
    flicker = 0.005 * np.random.default_rng(0).integers(-1, 2, len(table))
    for lead, note in (flicker, "has no complexes"), (table.V5 / 100, "is flat"):
        assert list(of_table(table.assign(V6=lead))) == EIGHT[:-1]
        assert f'"V6" {note}' in capsys.readouterr().out


def test_leads_of_two_times_are_refused(capsys):
    table = with_twelve(strip("N" * 11)[0])
    table[EIGHT[2:]] = np.roll(table[EIGHT[2:]], 200, axis=0)
    assert "not recorded together" in refusal(table, capsys)


def test_rounding_and_a_calibration_pulse_leave_the_limb_leads_their_sums():
    table = with_twelve(regular(beat, 800))
    low = table.copy()
    low[TWELVE[:6]] = (200 * 0.05 * table[TWELVE[:6]]).round() / 200
    assert list(of_table(low, "--electrodes-checked")) == TWELVE
    table[4700:4750] += 4
    assert compare(of_table(table), ms=100)[1] < 0.06


def edit_header(change):
    lines = [line.split() for line in Path("record.hea").read_text().splitlines()]
    for line in lines[1:]:
        change(line)
    Path("record.hea").write_text("".join(" ".join(line) + "\n" for line in lines))


def test_a_wfdb_header_that_belies_its_samples_is_refused_until_it_is_answered(capsys):
    write_wfdb(strip()[0])
    clean = ecg("record")
    edit_header(lambda line: line.__setitem__(2, "0(7)/mV"))
    assert main(["record", "--out", "refused.csv"]) == 2
    assert "not calibrated" in capsys.readouterr().err
    assert (ecg("record --gain 0.0005") - clean).abs().max(axis=None) < 1e-5
    (np.fromfile("record.dat", "<i2") // 2).tofile("record.dat")
    assert main(["record", "--gain", "0.001", "--window", "0", "9", "--out", "refused.csv"]) == 2
    assert "checksum" in capsys.readouterr().err
    edit_header(lambda line: line.__setitem__(6, "0"))
    assert (ecg("record --gain 0.001") - clean).abs().max(axis=None) < 0.01


def test_wfdb_leads_may_differ_in_their_rates():
    table = strip()[0]
    channels = [table[lead].to_numpy()[:: 1 + (lead in ("I", "II"))] for lead in EIGHT]
    keys = {"formats": ["16"] * 8, "adc_gain": [1000] * 8, "baseline": [0] * 8}
    keys |= {"channel_names": EIGHT, "units": ["mV"] * 8, "samples_per_frame": [1, 1] + [2] * 6}
    wfdb.write_signals("record", channels, fs=RATE / 2, kind="physical", **keys)
    assert compare(ecg("record"))[1] < 0.04


def test_all_that_a_dicom_channel_says_of_its_lead_is_heard(capsys):
    write_dicom(with_twelve(strip()[0]))
    record = pydicom.dcmread("IM0001")
    channels = dict(zip(TWELVE, record.WaveformSequence[1].ChannelDefinitionSequence, strict=True))
    channels["III"].FilterHighFrequency = None
    channels["V1"].ChannelLabel = "V1"
    channels["V2"].update({"ChannelStatus": "DISCONNECTED", "FilterHighFrequency": 150})
    channels["V4"].ChannelSourceModifiersSequence = [item(CodeMeaning="Differential signal")]
    channels["V5"].ChannelLabel = "V7"
    channels["V6"].ChannelSourceSequence = [item(CodeValue="0", CodeMeaning="Unspecified")]
    channels["V6"].ChannelLabel = "V8"
    record.save_as("labelled.dcm")
    assert list(ecg("labelled.dcm")) == [*TWELVE[:6], "V1", "V3", "V8"]
    said = capsys.readouterr().out
    for words in "DISCONNECTED", '"V4" has a modified', '"V5" is also called "V7"', "low_pass = 40":
        assert words in said
    channels["I"].FilterHighFrequency = 150
    record.save_as("mixed.dcm")
    ecg("mixed.dcm")
    assert "low-passes of 40 and 150 Hz" in capsys.readouterr().out


def test_dicom_samples_may_be_big_endian_and_have_unused_bits():
    write_dicom(with_twelve(strip()[0]))
    record = pydicom.dcmread("IM0001")
    group = record.WaveformSequence[1]
    for channel in group.ChannelDefinitionSequence:
        channel.WaveformBitsStored = 14
    group.WaveformData = (np.frombuffer(group.WaveformData, "<u2") & 0x3FFF).astype(">u2").tobytes()
    swapped = item(WaveformSequence=[group], SOPClassUID=record.SOPClassUID, SOPInstanceUID="1.2")
    swapped.file_meta = FileMetaDataset()
    swapped.file_meta.TransferSyntaxUID = pydicom.uid.ExplicitVRBigEndian
    swapped.save_as("swapped.dcm", enforce_file_format=True)
    assert ecg("swapped.dcm").equals(ecg("IM0001"))


def broad(ms, kind):
    """One smooth R wave of 170 ms, and its T wave."""
    waves = np.exp(-(((ms - 90) / 48) ** 2)) - 0.25 * np.exp(-(((ms - 370) / 78) ** 2))
    return np.outer(waves, [1.5, 1, -1, -0.5, 1, 1.5, 1.5, 1])


def test_a_broad_complex_is_no_t_wave(capsys):
    def after_a_p_wave(ms, kind):
        return broad(ms, kind) + 0.14 * np.exp(-(((ms[:, None] + 130) / 28) ** 2))

    median = of_table(regular(after_a_p_wave, 900), "--electrodes-checked")
    assert median.I.idxmax() < 120
    bigeminy = regular(lambda ms, kind: 0.5 * beat(ms) + broad(ms - 450, kind), 1500)
    assert len(of_table(bigeminy, "--like 1.04 --electrodes-checked")) < 450
    assert of_table(bigeminy, "--like 1.54 --electrodes-checked").I.max() > 1.2


def test_artefacts_in_two_leads_are_no_second_heart():
    table = regular(beat, 900)
    lags = table.index.to_numpy()[:, None] / RATE - [1.5, 3.2, 5.1, 6.8, 8.7]
    tugs = 4 * np.exp(-((lags / 0.028) ** 2)).sum(axis=1)
    tugged = table.assign(V2=table.V2 + tugs, V3=table.V3 + tugs)
    assert compare(of_table(tugged), ms=100, leads=3)[1] < 0.06
    assert "II" in of_table(tugged[["II", "V2"]])
