"""A recording's signs, unit and clock, as people save them, are understood or refused."""

import adhex
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from lead_jobs import NAMES, POSITIONS, TWELVE, sheet
from printed import as_printed

TIMES = np.arange(15)


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return pd.DataFrame(run(sheet()).signals().T, columns=TWELVE).iloc[:, ::-1]


@pytest.fixture
def saved(tmp_path):
    def save(table, above="", **options):
        (tmp_path / "ecg.csv").write_text(above + table.to_csv(index=False, **options), "utf-8")
        return tmp_path / "ecg.csv"

    return save


@pytest.mark.parametrize("headings", [["LA-RA"], ["LA-LL", "RA-LA"], ["egm LA_RA", "egm LA_LL"]])
def test_a_pair_of_words_is_not_taken_for_its_opposite(headings):
    pairs = {"leads": [["RA", "LA"], ["LL", "LA"]][: len(headings)]}
    with pytest.raises(adhex.BadInputError, match="change its sign"):
        sheet(signals=pairs, observed_signals=pd.DataFrame(0.5, TIMES, headings)).check()


@pytest.mark.parametrize("form", ["Lead {}", "Lead - {}", "{}_mV", "{} (-)", "{} (MV)"])
def test_a_sign_counts_beside_what_all_headings_share(run, ecg, form):
    assert run(sheet(observed_signals=ecg.rename(columns=form.format))).loss == 0
    for negated in "-aVR", "aVR-", "(-)aVR":
        table = ecg.rename(columns={"aVR": negated}).rename(columns=form.format)
        with pytest.raises(adhex.BadInputError, match="change its sign"):
            sheet(observed_signals=table).check()


@pytest.mark.parametrize(
    "form",
    ["{}_uV", "{} uV", "{}/\u00b5V", "uV_{}", "{}_microvolts", "{} (UV)", "{} \uff08uV\uff09"],
)
def test_a_unit_in_all_headings_needs_no_brackets(run, ecg, saved, form):
    table = (1000 * ecg).rename(columns=form.format)
    for recorded in table, table.T, saved(table):
        assert run(sheet(observed_signals=recorded)).loss < 1e-30


@pytest.mark.parametrize(
    ("title", "factor"),
    [
        ("# units: uV", 1e3),
        ("Unit,\u00b5V", 1e3),
        ("ECG in V", 1e-3),
        ("# Exported: 2020-02-24", 1),
    ],
)
def test_a_title_may_give_the_unit(run, ecg, saved, title, factor):
    assert run(sheet(observed_signals=saved(factor * ecg, title + "\n"))).loss < 1e-30


@pytest.mark.parametrize(
    "title", ["# fs = {} Hz\n", "Sample Rate,{} Hz\n", "# sampling_rate: {}\n"]
)
def test_a_titles_sampling_rate_must_be_the_jobs(run, ecg, saved, title):
    assert run(sheet(observed_signals=saved(ecg, title.format(1000)))).loss == 0
    with pytest.raises(adhex.BadInputError, match="500 Hz its values are 2 ms apart"):
        sheet(observed_signals=saved(ecg, title.format(500))).check()


def test_so_must_that_of_an_attribute_also_of_traces(run, ecg, tmp_path):
    for recorded in ecg.copy(), xr.DataArray(ecg[TWELVE].to_numpy(), dims=["sample", "lead"]):
        recorded.attrs["fs"] = 1000
        folder = tmp_path / type(recorded).__name__
        run(sheet(observed_signals=recorded)).save(folder)
        assert run(folder / "job.json").loss == 0
        recorded.attrs["fs"] = 500
        with pytest.raises(adhex.BadInputError, match="500 Hz"):
            sheet(observed_signals=recorded).check()
    with pytest.raises(adhex.BadInputError, match="500 Hz"):
        sheet(receivers=[[1, 1, 0]], observed_traces=recorded[:, 0]).check()
    timed = recorded.rename(sample="t").assign_coords(t=TIMES)
    with pytest.raises(adhex.BadInputError, match="500 Hz"):  # With no unit, they may only count.
        sheet(observed_signals=timed).check()
    timed.t.attrs["units"] = "ms"
    assert run(sheet(observed_signals=timed)).loss == 0


@pytest.mark.parametrize(
    ("heading", "step"), [("time", 1), ("Time (s)", 1e-3), ("t", 1e-3), ("time_ms", 1)]
)
def test_a_column_of_times_is_its_clock(run, ecg, saved, tmp_path, heading, step):
    table = (1000 * ecg).add_suffix(" (uV)")
    table.insert(0, heading, step * TIMES)
    run(sheet(observed_signals=table)).save(tmp_path / "out")
    for job in sheet(observed_signals=saved(table)), tmp_path / "out/job.json":
        assert run(job).loss < 1e-30
    for times in 2 * TIMES, TIMES + 3, TIMES + (TIMES > 5):
        with pytest.raises(adhex.BadInputError, match="times"):
            sheet(observed_signals=saved(table.assign(**{heading: step * times}))).check()


def test_a_row_of_units_may_have_the_clocks(run, ecg, saved):
    header = ",".join([*ecg, "Elapsed time"]) + "\n" + "uV," * 12 + "s\n"
    file = saved((1000 * ecg).assign(time=TIMES / 1000), header, header=False)
    assert run(sheet(observed_signals=file)).loss < 1e-30


def test_empty_rows_and_columns_beside_a_clock_are_padding(run, ecg, saved):
    file = saved(ecg.assign(**{"time (ms)": TIMES}))
    lines = file.read_text().splitlines()
    for padded in [line + "," for line in lines], [*lines[:5], "," * 12, *lines[5:]]:
        file.write_text("\n".join(padded) + "\n")
        assert run(sheet(observed_signals=file)).loss == 0


def test_a_last_lead_may_be_empty(run, ecg, saved):
    assert run(sheet(observed_signals=saved(ecg.assign(I=np.nan)))).loss == 0


def test_a_lead_may_be_called_t(run):
    signals = {"names": ["T", *NAMES[1:]], "leads": ["T", "LA"]}
    table = pd.DataFrame(run(sheet(signals=signals)).signals().T, columns=["T", "LA"])
    assert run(sheet(signals=signals, observed_signals=table)).loss == 0


def test_whole_milliseconds_are_no_count_of_samples(ecg):
    for recorded in ecg.assign(time=TIMES), ecg.rename_axis("time"):
        with pytest.raises(adhex.BadInputError, match="1 ms apart"):
            sheet(observed_signals=recorded).replace(time={"trace_interval": 2}).check()


def test_an_index_of_seconds_counts_with_fewer_samples_than_leads(run, ecg):
    table = ecg.set_axis(TIMES / 1000)
    assert run(sheet(observed_signals=table.iloc[:8])).loss == 0
    with pytest.raises(adhex.BadInputError, match="trace_interval"):
        sheet(observed_signals=table.iloc[::2]).check()


def test_names_do_not_hand_a_tables_own_round():
    table = pd.DataFrame(POSITIONS, columns=list("xyz"))
    for names in NAMES, list("abcdefghi"):
        sheet(signals={"positions": table.assign(name=names)}).check()
    with pytest.raises(adhex.BadInputError, match='calls electrode 1 "RA"'):
        sheet(signals={"positions": table.assign(name=NAMES)[::-1]}).check()


@pytest.mark.parametrize("mark", [-9999, -32768])
def test_a_mark_far_from_all_values_is_no_sample(run, ecg, saved, mark, caplog):
    table = (1000 * ecg).add_suffix(" (uV)")
    table.iloc[3:6, 2] = table.iloc[:, 5] = mark
    for recorded in table, saved(table):
        assert run(sheet(observed_signals=recorded)).loss < 1e-30
    assert f"18 of its values are exactly {mark}" in caplog.text


def test_a_mark_among_values_of_its_size_is_doubted_only_if_it_is_common(run, caplog, request):
    counts = np.random.default_rng(1).integers(-12000, 12000, (12, 15)).astype(np.int16)
    counts[0, 3] = -9999
    run(sheet(observed_signals=counts, signal_gain=200))
    assert "-9999" not in caplog.text
    counts[0, 3:9] = -9999
    request.getfixturevalue("doubting")
    with pytest.raises(adhex.BadInputError, match="6 of its values are exactly -9999"):
        sheet(observed_signals=counts, signal_gain=200).check()


def test_a_bare_v_is_refused_where_it_may_be_the_unit(run, ecg):
    table = (ecg / ecg.abs().max(axis=None)).add_suffix("_V")
    sheet(observed_signals=table).check()
    in_volts = as_printed(sheet(observed_signals=ecg.add_suffix("_V") / 1000), unit="V")
    assert run(in_volts).loss < 1e-20


@pytest.mark.parametrize(
    ("lead", "right", "wrong"), [(["V1", "V2"], "egm V1-V2", "V1"), ("V1", "Lead-V1", "V1-V2")]
)
def test_a_lone_lead_has_the_same_poles(lead, right, wrong):
    def check(heading):
        table = pd.DataFrame(0.5, TIMES, [heading])
        sheet(signals={"leads": [lead]}, observed_signals=table).check()

    check(right)
    with pytest.raises(adhex.BadInputError, match="other poles"):
        check(wrong)


def test_a_negative_fitted_gain_is_noted(run, ecg, caplog):
    for sign in 1, -1:
        run(sheet(observed_signals=sign * ecg, signal_gain="fit"))
        assert ("upside down" in caplog.text) == (sign < 0)
