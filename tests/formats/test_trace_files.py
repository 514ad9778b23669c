"""Receivers and recorded traces as recorders and spreadsheets save them."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex_json
from printed import file_as_printed
from slab import doubt

POSITIONS = [[1, 0.5, 0], [2.25, 0.25, 0]]
RECORDED = np.random.default_rng(0).random((2, 8)).round(3)
EVERY_HALF_MS = {"dt": 0.1, "steps": 40, "trace_interval": 0.5}


def write_job(folder: Path, traces: Any, time: Any, receivers: Any = POSITIONS) -> Path:
    """Text becomes a table, and an array a NumPy file."""
    beat: dict[str, Any] = {"receivers": receivers, "observed_traces": traces}
    for key, value in beat.items():
        if isinstance(value, str):
            beat[key] = f"{key}.csv"
            (folder / beat[key]).write_text(value)
        elif isinstance(value, np.ndarray):
            beat[key] = f"{key}.npy"
            np.save(folder / beat[key], value)
    beat["stimulus"] = [{"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]
    job = {
        "kind": "gradient",
        "grid": {"shape": [8, 3, 1], "spacing": 0.5, "blocks": [2, 1, 1]},
        "time": time,
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [beat],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def loss(job: Path) -> float:
    out = job.parent / f"out{len(list(job.parent.glob('out*')))}"
    return float(adhex_json("run", job, "--threads", 1, "--out", out)["loss"])


def table(rows: Any) -> str:
    return "".join(",".join(map(str, row)) + "\n" for row in rows)


def test_a_recording_with_its_own_interval_is_laid_on_the_steps(tmp_path: Path) -> None:
    by_step = np.full((2, 40), np.nan)
    by_step[:, ::5] = RECORDED
    expected = loss(write_job(tmp_path, by_step, {"dt": 0.1, "steps": 40}))
    longer = np.hstack([RECORDED, RECORDED])
    tables = [table(RECORDED), "A,B\n" + table(RECORDED.T), table(RECORDED.T).replace("\n", ",\n")]
    for traces in (RECORDED, RECORDED.T, longer, *tables):
        assert loss(write_job(tmp_path, traces, EVERY_HALF_MS)) == expected
    assert loss(write_job(tmp_path, RECORDED[:, :4], EVERY_HALF_MS)) != expected


def test_the_chosen_step_divides_the_interval(tmp_path: Path) -> None:
    job = write_job(tmp_path, RECORDED, {"duration": 8, "trace_interval": 1.017})
    checked = adhex_json("check", job)
    assert checked["dt"] == 1.017 / 11
    assert checked["notes"] == []


def test_receivers_columns_are_found_by_name(tmp_path: Path) -> None:
    expected = loss(write_job(tmp_path, RECORDED, EVERY_HALF_MS))
    for receivers in (
        table(POSITIONS) + ",,\n",
        "x,y,z\n" + table(POSITIONS),
        "Name;Z;Y (um);X (cm)\nA;0;500;0,1\nB;0;250;0,225\n",
        "label,r,a,s,defined\nA,1,0.5,0,1\nB,2.25,0.25,0,1\n",
        "# columns = id,x,y,z,label\n1,1,0.5,0,A,2,0\n2,2.25,0.25,0,B,2,0\n",
        "lat,x,y,z\n3,1,0.5,0\n,2.25,0.25,0\n",
    ):
        assert loss(write_job(tmp_path, RECORDED, EVERY_HALF_MS, receivers)) == expected, receivers


@pytest.mark.parametrize(
    ("traces", "note"),
    [
        (RECORDED[:, :4], "it lasts 2 ms and the run 4 ms"),
        (",\n" + table(RECORDED.T), "count as time that passed"),
        ("A,B\n-,-\n" + table(RECORDED.T), "count as time that passed"),
    ],
)
def test_a_doubtful_recording_gets_a_note(traces: Any, note: str, tmp_path: Path) -> None:
    notes = adhex_json("check", write_job(tmp_path, traces, EVERY_HALF_MS))["notes"]
    assert any(note in given for given in notes)


@pytest.mark.parametrize(
    ("traces", "time", "cause"),
    [
        (RECORDED, {"dt": 0.1, "steps": 40}, "time.trace_interval"),
        (RECORDED, EVERY_HALF_MS | {"trace_interval": 0.25}, "whole number of steps of 0.1 ms"),
        (RECORDED, EVERY_HALF_MS | {"trace_interval": 0.01}, "whole number of steps"),
        (np.vstack([np.arange(8), RECORDED]).T, EVERY_HALF_MS, "not even of times"),
        ("x,y,z,v0\n1,0.5,0,0.1\n2,0.5,0,0.2\n", EVERY_HALF_MS, "lists positions"),
    ],
)
def test_an_unfit_recording_is_refused(traces: Any, time: Any, cause: str, tmp_path: Path) -> None:
    assert cause in adhex_json("check", write_job(tmp_path, traces, time), code=2)["error"]


def test_a_missing_sample_keeps_its_time(tmp_path: Path) -> None:
    gaps = RECORDED.T.copy()
    gaps[2] = np.nan
    two = loss(write_job(tmp_path, gaps, EVERY_HALF_MS))
    for text in (
        table(gaps).replace("nan", "#REF!"),
        table(gaps).replace("nan", "").replace(",", "\t"),
    ):
        assert loss(write_job(tmp_path, text, EVERY_HALF_MS)) == two, text
    one = loss(write_job(tmp_path, gaps[:, :1], EVERY_HALF_MS, POSITIONS[:1]))
    column = table(gaps[:, :1])
    for text in (
        column.replace("nan", ""),
        column.replace("nan", '""'),
        column.replace("\n", "\n\n"),
    ):
        assert loss(write_job(tmp_path, text, EVERY_HALF_MS, POSITIONS[:1])) == one, text


@pytest.mark.parametrize("line", ["1,2", "7,3", ",", "A,B\n-,-", "0.5x,0.25", "0.1,0.2\n#0.5,0.25"])
def test_a_line_that_may_be_a_sample_is_doubted(line: str, tmp_path: Path) -> None:
    job = write_job(tmp_path, f"{line}\n{table(RECORDED.T)}", EVERY_HALF_MS)
    assert "may be a row of values" in doubt(
        file_as_printed(job) if "x" in line else job, "table-rows"
    )


@pytest.mark.parametrize(
    "line", ["A,B", "0,0", "1.0,2.0", "NaN,NaN", "# day 2", "0.1,0.2\n# later"]
)
def test_a_plain_header_or_sample_is_not(line: str, tmp_path: Path) -> None:
    job = write_job(tmp_path, f"{line}\n{table(RECORDED.T)}", EVERY_HALF_MS)
    assert not doubt(file_as_printed(job) if "#" in line else job, "table-rows")


def test_a_first_0_may_be_the_header_of_a_column_from_python(tmp_path: Path) -> None:
    for values, doubted in ((RECORDED[:1].T, False), (RECORDED[:1].T / 7, True)):
        job = write_job(tmp_path, "0\n" + table(values), EVERY_HALF_MS, POSITIONS[:1])
        assert bool(doubt(job, "table-rows")) == doubted


def test_a_square_recording_is_doubted(tmp_path: Path) -> None:
    assert "(2, 2)" in doubt(write_job(tmp_path, RECORDED[:, :2], EVERY_HALF_MS), "orientation")


NAMED = "name,x,y,z\n{},1,0.5,0\n{},2.25,0.25,0\n"


def test_traces_columns_follow_the_receivers_names(tmp_path: Path) -> None:
    expected = loss(write_job(tmp_path, RECORDED, EVERY_HALF_MS))
    straight, swapped = table(RECORDED.T), table(RECORDED[::-1].T)
    for traces, receivers in (
        ("base,apex\n" + swapped, NAMED.format("apex", "base")),
        ("# Base,Apex\nmV,mV\n" + swapped.replace("\n", ",\n"), NAMED.format("apex", "base")),
        ("ch2,ch1\n" + straight, NAMED.format("ch2", "ch1")),
        ("ch1,ch2\n" + straight, NAMED.format("apex", "base")),
        ("ch7,ch3\n" + straight, POSITIONS),
    ):
        assert loss(write_job(tmp_path, traces, EVERY_HALF_MS, receivers)) == expected, traces
    square = "base,apex\n" + table(RECORDED[::-1, :2].T)
    by_name = loss(write_job(tmp_path, square, EVERY_HALF_MS, NAMED.format("apex", "base")))
    assert by_name == loss(write_job(tmp_path, RECORDED[:, :2], EVERY_HALF_MS))


@pytest.mark.parametrize(
    ("header", "receivers", "cause"),
    [
        ("r1,r0", POSITIONS, '"r1" before "r0"'),
        ("V02 (mV),V01 (mV)", POSITIONS, '"V02" before "V01"'),
        ("base,apx", NAMED.format("apex", "base"), "do not match"),
    ],
)
def test_a_header_against_the_receivers_order_is_refused(
    header: str, receivers: Any, cause: str, tmp_path: Path
) -> None:
    job = write_job(tmp_path, f"{header}\n{table(RECORDED.T)}", EVERY_HALF_MS, receivers)
    assert cause in adhex_json("check", job, code=2)["error"]
