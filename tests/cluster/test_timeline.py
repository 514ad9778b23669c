"""--timeline: the file's format, that its figures add up, and what is refused."""

import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pytest
from harness import ROOT, adhex, adhex_json, lasting_cluster, read_result, wait_until, write_job

BENCH = ("bench", "larchmont", "--shape", 48, 32, 16, "--blocks", 3, 2, 1, "--steps", 400)


def read_trace(file):
    """Checks what Perfetto needs: named rows, whose slices follow one another."""
    trace = json.loads(file.read_text())
    rows, ends = set(), defaultdict(int)
    for event in trace["traceEvents"]:
        row = event["pid"], event["tid"]
        if event["ph"] == "M":
            rows.add(row)
            continue
        assert row in rows
        assert event["ph"] in {"X", "i"}
        assert 0 <= event["ts"] <= 1e6 * trace["metadata"]["seconds"] + 1
        if event["ph"] == "X":
            assert event["dur"] > 0
            assert event["ts"] >= ends[row]
            ends[row] = event["ts"] + event["dur"]
    data = trace["metadata"]
    assert sum(data["phases"].values()) == pytest.approx(data["seconds"], abs=1e-5)
    for track in [data["mean"], *data["nodes"]]:
        for phase, seconds in data["phases"].items():
            parts = track["phases"][phase]["parts"]
            assert sum(parts.values()) == pytest.approx(seconds, abs=1e-3 * data["seconds"])
    return trace


def test_a_runs_trace_has_every_node_and_all_the_work(tmp_path: Path) -> None:
    file = tmp_path / "out/trace.json"
    job = write_job(tmp_path)
    done = adhex("run", job, "--out", file.parent, "--nodes", 3, "--threads", 1, "--timeline", file)
    assert "pace set by" in done.stdout
    data, result = read_trace(file)["metadata"], read_result(file.parent)
    assert data["pace"] == result["pace"]
    assert data["seconds"] >= result["seconds"] + result["load_seconds"] - 1e-5
    assert len(data["nodes"]) == result["nodes"] == 3
    phases = [phase for node in data["nodes"] for phase in node["phases"].values()]
    steps = sum(phase["also"].get("cell_steps", 0) for phase in phases)
    assert steps == pytest.approx(result["effort"]["cell_steps"], rel=0.01)
    assert {"kernel", "packing"} <= result["pace"]["parts"].keys()
    assert {"network", "sockets"} & result["pace"]["parts"].keys()


def test_the_script_sums_a_benchmarks_trace(tmp_path: Path) -> None:
    file = tmp_path / "new/folder/trace.json"
    result = adhex_json(*BENCH, "--nodes", 2, "--threads", 1, "--timeline", file)
    seconds = read_trace(file)["metadata"]["seconds"]
    assert seconds == result["pace"]["seconds"]
    for arguments, row in ([], "all "), (["--between", "0", "1e9"], "mean of all nodes "):
        command = [sys.executable, ROOT / "bench/timeline.py", file, *arguments]
        lines = subprocess.check_output(command, text=True).splitlines()
        (total,) = (line.removeprefix(row).split()[0] for line in lines if line.startswith(row))
        assert float(total) == pytest.approx(seconds, abs=0.06, rel=0.01)


def test_a_result_has_the_epochs_before_a_death(tmp_path: Path) -> None:
    job = write_job(tmp_path, shape=(96, 32, 16), steps=6000, dense=True)
    with lasting_cluster(tmp_path / "cluster", nodes=4) as cluster:
        job_id = cluster.submit(job)
        status = wait_until(lambda: (s := cluster.json("status", job_id))["step"] > 600 and s)
        victim = status["nodes"][-1]
        cluster.signal(victim)
        cluster.run("result", job_id, "--timeline", tmp_path / "alone.json")
        cluster.run("result", job_id, "--out", tmp_path / "out", "--timeline", tmp_path / "t.json")
        assert "--out or --timeline" in cluster.run("result", job_id, code=2).stderr
    trace = read_trace(tmp_path / "t.json")
    assert trace == read_trace(tmp_path / "alone.json")
    names = [event["name"] for event in trace["traceEvents"]]
    assert any(name.startswith("epoch 1 ends") and victim in name for name in names)
    assert any(name.startswith("epoch 2 begins") for name in names)
    assert victim in [node["name"] for node in trace["metadata"]["nodes"]]


def test_a_run_with_an_archive_can_be_repeated(tmp_path: Path) -> None:
    file = tmp_path / "trace.json"
    command = "run", write_job(tmp_path), "--out", tmp_path / "out", "--threads", 1
    adhex(*command, "--archive", tmp_path / "archive", "--timeline", file)
    first = read_trace(file)
    adhex(*command, "--archive", tmp_path / "archive", "--timeline", file)
    assert read_trace(file) == first


@pytest.mark.parametrize(
    ("name", "words"),
    [
        ("job.toml", "already exists"),
        (".", "already exists"),
        ("job.toml/trace.json", "not a folder"),
        ("traces/", "name of a file"),
        ("out", "the result needs that name"),
        ("out/result.json", "the result needs that name"),
    ],
)
def test_a_bad_file_is_refused_before_the_job_runs(name: str, words: str, tmp_path: Path) -> None:
    job = write_job(tmp_path, kind="forward", steps=10_000_000)
    arguments = "--out", tmp_path / "out", "--timeline", f"{tmp_path}/{name}"
    assert words in adhex("run", job, *arguments, code=2).stderr
    assert words in adhex("bench", "larchmont", *arguments, code=2).stderr
    assert not (tmp_path / "out").exists()
