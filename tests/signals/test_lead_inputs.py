"""What a job says of its leads and their recordings is used, or refused by name."""

import json
import re

import adhex
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import adhex_json
from lead_jobs import NAMES, POSITIONS, TWELVE, sheet

ONES = np.ones((12, 15))
FIELD = np.ones((24, 20))


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    result = run(sheet())
    assert result.info["leads"] == TWELVE
    return pd.DataFrame(result.signals().T, columns=TWELVE)


def test_headings_in_any_order_and_case_find_their_leads(run, ecg, tmp_path):
    cabrera = ecg[["aVL", "I", "aVR", "II", "aVF", "III", *NAMES[3:]]].rename(columns=str.upper)
    cabrera.to_csv(tmp_path / "ecg.csv", index=False)
    for recorded in cabrera, tmp_path / "ecg.csv":
        assert run(sheet(observed_signals=recorded)).loss == 0


def test_other_headings_are_refused(ecg):
    for wrong in {"V6": "V7"}, {"aVR": "-aVR"}:
        with pytest.raises(adhex.BadInputError, match=r"beat\[0\].observed_signals"):
            sheet(observed_signals=ecg.rename(columns=wrong)).check()


def test_a_pair_is_not_taken_for_its_opposite(run):
    pairs = {"leads": [["V1", "V2"], ["V3", "V4"]]}
    table = pd.DataFrame(run(sheet(signals=pairs)).signals()[::-1].T, columns=["V3-V4", "V1 - V2"])
    assert run(sheet(signals=pairs, observed_signals=table)).loss == 0
    with pytest.raises(adhex.BadInputError, match="observed_signals"):
        sheet(signals=pairs, observed_signals=table.set_axis(["V2-V1", "V4-V3"], axis=1)).check()


def test_units_are_converted(run, ecg):
    coordinates = {"time": np.arange(15.0), "lead": TWELVE}
    recorded = xr.DataArray(1000 * ecg.to_numpy(), coordinates, attrs={"units": "uV"})
    assert run(sheet(observed_signals=recorded)).loss < 1e-30
    z = np.random.default_rng(1).random((24, 20))
    in_ohms = xr.DataArray(1000 * z, dims=["x", "y"], attrs={"units": "ohm"})
    alone = {"positions": None, "names": None, "leads": None}
    found = [run(sheet(signals=alone | {"lead_fields": [one]})).signals() for one in (z, in_ohms)]
    np.testing.assert_allclose(*found, rtol=1e-10)


def test_a_table_names_the_electrodes_and_its_flags_leave_their_leads_out(run, ecg):
    table = pd.DataFrame(POSITIONS, columns=list("xyz")).assign(name=NAMES, valid=[1] * 8 + [0])
    signals = {"positions": table[::-1], "names": None}
    assert run(sheet(signals=signals, observed_signals=ecg.assign(V6=7.0))).loss < 1e-28


def test_the_report_draws_each_lead_over_its_recording(ecg, tmp_path):
    (2 * ecg).to_csv(tmp_path / "ecg.csv", index=False)
    job = sheet(
        signals={"positions": POSITIONS.tolist()}, observed_signals="ecg.csv", signal_gain="fit"
    )
    (tmp_path / "job.json").write_text(json.dumps(job.keys))
    (beat,) = adhex_json("run", tmp_path / "job.json", "--out", tmp_path / "out")["beats"]
    assert beat["signal_gain"] == pytest.approx(2)
    assert beat["signal_rms"] < 1e-14
    report = (tmp_path / "out/report.html").read_text()
    chart = re.search(r'aria-label="Signals">(.*?)</svg>', report)[1]
    assert re.findall(r">(\w+)</text>", chart) == TWELVE
    lines = re.findall(r'points="([^"]+)"', chart)
    assert len(lines) == 24
    assert lines[::2] == lines[1::2]
    assert report.index("Signals") < report.index("its start, ms") < report.index("<h2>")
    heights = np.array([point.split(",")[1] for point in lines[0].split()], float)
    ticks = np.array(re.findall(r'y="(\S+)" dy="4">(\S+) mV', chart), float)
    first = ticks[: len(ticks) // 3]
    read = np.polyval(np.polyfit(*first.T, 1), heights)
    np.testing.assert_allclose(read, 2 * ecg["I"], atol=0.002 * np.ptp(first[:, 1]))
    ticks = np.array(re.findall(r'x="(\S+)" y="\S+">(\S+) ms', chart), float)
    places = np.array([point.split(",")[0] for point in lines[0].split()], float)
    times = np.polyval(np.polyfit(*ticks[: len(ticks) // 4].T, 1), places)
    interval = job.keys["time"]["trace_interval"]
    np.testing.assert_allclose(times, interval * np.arange(len(ecg)), atol=0.05)


BAD = {
    "time.trace_interval": sheet().replace(time={"trace_interval": None}),
    "whole number of steps": sheet().replace(time={"trace_interval": 0.07}),
    "chi must be a number": sheet().replace(tissue={"chi": 140 * FIELD}),
    "cm must be a number": sheet("gradient", observed_signals=ONES).replace(differentiate=["cm"]),
    "grid.periodic": sheet().replace(grid={"periodic": [True, False, False]}),
    "needs electrodes": sheet(signals={"positions": None}),
    "signals.electrode_radius": sheet(signals={"electrode_radius": 0}),
    "signals.sigma_bath": sheet(signals={"sigma_bath": -1}),
    "signals.names has 8": sheet(signals={"names": NAMES[1:]}),
    'two electrodes are called "V1"': sheet(signals={"names": [*NAMES[:-1], "V1"]}),
    'called "LA"': sheet(signals={"names": None}),
    "signals.leads": sheet(signals={"leads": "twelve"}),
    "signals.leads[1]": sheet(signals={"leads": ["RA", ["LA", "LA"]]}),
    "signals.leads[0] has no weight": sheet(signals={"leads": [{"RA": 0}]}),
    "electrode 1 is at": sheet(signals={"positions": POSITIONS * np.nan}),
    "lead field must be finite": sheet(
        signals={"lead_fields": [FIELD * np.nan], "names": None, "leads": None}
    ),
    "needs the table [signals]": sheet(observed_signals=ONES).replace(signals=None),
    "each of the 12 leads": sheet(observed_signals=ONES[1:]),
    "squares add up to 0": sheet(observed_signals=0 * ONES),
    "lead 1 has inf at sample 0": sheet(observed_signals=np.inf * ONES),
    "only one of": sheet(observed_signals=ONES, signal_cotangent=ONES),
    "run's 15 samples": sheet(signal_cotangent=ONES[:, 1:]),
    "a fit needs a recording": sheet("fit", signal_cotangent=ONES),
    "signal_gain needs": sheet(signal_gain=2),
    "beat[0].signal_smoothing": sheet(observed_signals=ONES, signal_smoothing=-1),
    "and not signals": sheet(observed_signals=ONES, offset="fit"),
    "signals' values": sheet().replace(time={"steps": 10**6, "trace_interval": 0.05}),
}


@pytest.mark.parametrize("cause", BAD)
def test_bad_input_is_refused_by_name(cause):
    with pytest.raises(adhex.BadInputError, match=re.escape(cause)):
        BAD[cause].check()
