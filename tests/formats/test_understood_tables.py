"""A table's rows, flags, numbers and units are understood, or it is refused."""

from pathlib import Path

import numpy as np
import pytest
from harness import adhex_json
from printed import file_as_printed
from slab import digest, doubt, refusal
from test_tables import ELECTRODES, MAP, write_sheet
from test_trace_files import EVERY_HALF_MS, NAMED, RECORDED, loss, table, write_job

ROWS = ["0.5,0.25,0,1.5", "1,0.75,0,-2.25", "1.25,0.5,0,3"]
WRONG = "1,1,0,9"


def flagged(yes, no, heading="valid"):
    return f"x,y,z,lat,{heading}\n{WRONG},{no}\n" + "".join(f"{row},{yes}\n" for row in ROWS)


def named(*names, after=""):
    rows = "".join(f"{name},{row}\n" for name, row in zip(names, ROWS, strict=True))
    return f"name,x,y,z,lat\n{rows}{after}"


def tagged(*tags, names=("E1", "E2", "E3")):
    rows = "".join(f"{','.join(row)}\n" for row in zip(tags, names, ROWS, strict=True))
    return f"signal,name,x,y,z,lat\n{rows}"


def with_option(job, option):
    job.write_text(job.read_text().replace("lat.csv", f"lat.csv:{option}"))
    return job


def test_each_form_gives_the_clean_electrodes(tmp_path: Path) -> None:
    clean = digest(write_sheet(tmp_path, ELECTRODES))
    for text in [
        *(flagged(*words) for words in ("YN", "TF", ("WAHR", "FALSCH"), ("on", "off"))),
        flagged("1.0", "0.0").replace(",", ";").replace(".", ","),
        flagged("1,yes", "1,no", "valid,include"),
        "x,y,z,lat,valid\n" + "".join(f"{row},\n" for row in ROWS),
        *(named(*"ABC", after=f"{label},{WRONG}\n") for label in ("Mean:", "Grand Total", "Avg")),
        named(*"ABC", after=f"Mean,{WRONG}\nSD,{WRONG}\n"),
        named(*"ABC", after="Median,,,,9\n"),
        named("Summit", "SD1", "Maxwell"),
        tagged("avg", "single", "avg") + f"Mean,,{WRONG}\n",
        tagged("avg", "avg", "single", names="123"),
        tagged(*["Max dV/dt"] * 3),
        named("SD", "SD", "SD").replace("name", "patient"),
        "x,y,z,lat,note\n" + "".join(f'{row},"RF\n30,45,60"\n' for row in ROWS),
        named("#1", "#2", "#3"),
        "x,y,z,lat,ticks,tick 1,...\n"
        + "".join(f"{row},{2 * i}{',7' * 2 * i}\n" for i, row in enumerate(ROWS)),
        named("E1", "E2", "E3", after=f"#E4,{WRONG}\n# apex,{WRONG}\n"),
        "x,y,z,lat,tags\n" + "".join(f'{row},"scar; paced"\n' for row in ROWS),
        "x,y,z,lat,tags\n" + "".join(f'{row},"two\nlines, 2"\n' for row in ROWS),
        ELECTRODES.replace(",", " ").replace(".", ","),
    ]:
        assert digest(write_sheet(tmp_path, text)) == clean, text
    settings = "".join(f"Setting {n} on\n" for n in range(7))
    assert digest(file_as_printed(write_sheet(tmp_path, settings + ELECTRODES))) == clean


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        *((flagged("1", no), "line 2, column 5") for no in ("", "-1", "maybe", "NaN")),
        (named("A", "Median", "C"), 'line 3: "Median" may name a point'),
        (named(*"ABC", after=f"Mean LAT,{WRONG}\n"), "sum up the others"),
        (named("avg", "single", "avg").replace("name", "signal"), "sum up the others"),
        (tagged("single", "single", "avg", names="ABC"), "sum up the others"),
        ("name,x,y,z,lat\nA,1,1,0,2\nB,0,1,0,3\nC,1,0,0,5\nMoyenne,0.67,0.67,0,3.3\n", "sum up"),
        (named("A", "#2", "C"), "start a remark"),
        ('x,y,z,lat,note\n1,1,0,2,"\n1,0,0,3,good\n0,1,0,4,"\n0,0,0,1,good\n', "ditto"),
        ('a,b,x,y,z,lat,c\nA,B,1,1,0,2,0\n",",1,0,0,3,0\n', "ditto"),
        (ELECTRODES.replace("lat", "lat (?s)"), "unreadable sign"),
        ("a (frames),b (frames),c (frames)\n" + MAP, 'unit "frames"'),
        ("a (frames),b (frames),c (frames)\n" + MAP.replace("\n", ",\n"), 'unit "frames"'),
        ("a (1/(Hz)),b (1/(Hz)),c (1/(Hz))\n" + MAP, 'unit "1/(Hz)"'),
        ("a (mV),b (mV),\n" + MAP, 'unit "mV"'),
        ("a,b,c\nmV,mV,mV\n" + MAP, 'unit "mV"'),
        ("a (ms),b (ms),c (s)\n" + MAP, "differ in their units"),
        ("a (s),b,c\n" + MAP, "differ in their units"),
    ],
)
def test_what_has_two_readings_is_refused(tmp_path: Path, text: str, cause: str) -> None:
    assert cause in refusal(write_sheet(tmp_path, text))


def test_a_micro_sign_in_another_encoding_is_refused(tmp_path: Path) -> None:
    job = write_sheet(tmp_path, "")
    for text in (ELECTRODES.replace("lat", "lat (µs)"), "a (µs),b (µs),c (µs)\n" + MAP):
        (tmp_path / "lat.csv").write_text(text, encoding="cp1252")
        assert "lat.csv" in adhex_json("check", job, code=2)["error"]


def test_brackets_that_name_columns_are_no_units(tmp_path: Path) -> None:
    clean = digest(write_sheet(tmp_path, MAP))
    for header in (
        "row (A),row (B),row (C)",
        "a (left),b (middle),c",
        "a (ms),b (msec),c [ms]",
        "His (d),His (m),RV (d)",
    ):
        assert digest(write_sheet(tmp_path, f"{header}\n{MAP}")) == clean, header


def test_a_stated_unit_is_that_of_its_own_columns(tmp_path: Path) -> None:
    clean = digest(write_sheet(tmp_path, ELECTRODES))
    rows = np.loadtxt(ROWS, delimiter=",")
    for header, factors, unit in (
        ("x,y,z,lat", [1, 1, 1, 1000], "us"),
        ("x,y,z,lat (us)", [1, 1, 1, 1000], "us"),
        ("x,y,z,lat (s)", 1, "ms"),
        ("x (um),y (um),z (um),lat (us)", 1000, "um"),
    ):
        job = write_sheet(tmp_path, f"{header}\n{table(rows * factors)}")
        assert digest(with_option(job, f"unit={unit}")) == clean, header


def test_row_numbers_are_no_values(tmp_path: Path) -> None:
    numbered = "".join(f"{i},{line},{line}\n" for i, line in enumerate(MAP.split()))
    for text in (numbered, "row,a,b,c,d,e,f\n" + numbered):
        assert "may number the rows" in refusal(write_sheet(tmp_path, text, shape=""))
    traces = table([[i, *row] for i, row in enumerate(RECORDED.tolist())])
    assert "may number the rows" in doubt(write_job(tmp_path, traces, EVERY_HALF_MS), "table-rows")
    from_rest = table([[0, *row] for row in RECORDED.tolist()])
    assert not doubt(write_job(tmp_path, from_rest, EVERY_HALF_MS), "table-rows")


def test_channels_may_be_named_by_numbers(tmp_path: Path) -> None:
    def job(header, names, values):
        rows = table([[i, *row] for i, row in enumerate(values.T.tolist())])
        return write_job(tmp_path, f",{header}\n{rows}", EVERY_HALF_MS, NAMED.format(*names))

    expected = loss(write_job(tmp_path, RECORDED, EVERY_HALF_MS))
    assert loss(job("0,1", "01", RECORDED)) == expected
    assert loss(job("0,1", "AB", RECORDED)) == expected
    assert loss(job("1,0", "01", RECORDED[::-1])) == expected
    assert loss(job("0,7", "70", RECORDED[::-1])) == expected
    assert "another order" in adhex_json("check", job("0,1", "10", RECORDED), code=2)["error"]


def test_numbers_within_catheters_may_be_ids(tmp_path: Path) -> None:
    def job(header):
        receivers = "id,x,y,z\n1,1,0.5,0\n2,2,0.5,0\n3,3,0.5,0\n"
        values = table(RECORDED[[0, 1, 0]].T)
        return write_job(tmp_path, f"{header}\n{values}", EVERY_HALF_MS, receivers)

    plain = loss(job("a,b,c"))
    path = job("His 1,CS 1,CS 2")
    assert 'order = "receivers"' in refusal(path)
    described = '{"data": "observed_traces.csv", "order": "receivers"}'
    path.write_text(path.read_text().replace('"observed_traces.csv"', described))
    assert loss(path) == plain
    for header in "His 2,CS 1,RV 3", "CS 3,His 2,CS 1", "E2,E1,E3", "2-His,1-CS,3-RV":
        assert "traces" in refusal(job(header))


def test_a_title_does_not_outvote_rows_of_missing_values(tmp_path: Path) -> None:
    text, shape = "nan,nan,nan\n" * 210 + MAP, "shape = [216, 3, 1]"
    clean = digest(write_sheet(tmp_path, text, shape))
    titled = write_sheet(tmp_path, f"Recorded 2024 05 12\n{text}", shape)
    assert digest(file_as_printed(titled)) == clean
