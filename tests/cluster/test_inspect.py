"""`check`, `verify`, `bench` and `models`, through the real program."""

import json
from pathlib import Path

import pytest
from harness import adhex, adhex_json, read_result, write_job

BENCH = ("bench", "larchmont", "--shape", 32, 24, 16, "--steps", 200, "--blocks", 2, 2, 1)


def test_check_gives_a_jobs_size_and_needs(job: Path) -> None:
    found = adhex_json("check", job)
    assert found["cells"] == 24 * 16 * 8
    assert found["nonempty_blocks"] == 12
    assert found["dt"] < found["stability_limit"]
    assert 0 < found["least_memory"] <= found["ample_memory"]
    assert found["estimated_seconds"] > 0
    assert "stability limit" in adhex("check", job).stdout


def test_a_job_that_cannot_fit_is_refused(tmp_path: Path) -> None:
    least = adhex_json("check", write_job(tmp_path))["least_memory"]
    job = write_job(tmp_path, extra=f'[resources]\nmemory_per_node = "{least // 2}"')
    adhex("check", job, "--nodes", 3)
    assert "can't fit" in adhex("check", job, "--nodes", 1, code=2).stderr
    assert "can't fit" in adhex("run", job, "--out", tmp_path / "out", code=2).stderr


def test_control_characters_in_a_message_are_written_out(tmp_path: Path) -> None:
    message = adhex("check", tmp_path / "\x1b[2J\nforged.toml", code=2).stderr
    assert "\\x1b[2J\\nforged" in message
    assert message.count("\n") == 1


@pytest.mark.parametrize("kind", ["forward", "gradient", "fit"])
def test_verify_holds_across_processes(tmp_path: Path, kind: str) -> None:
    found = adhex_json("verify", write_job(tmp_path, kind=kind), "--nodes", 3, "--threads", 1)
    assert found["passed"]
    assert len(found["checks"]) >= 3
    assert all(check["error"] <= check["tolerance"] for check in found["checks"])


def test_verify_exits_with_3_when_a_test_fails(job: Path) -> None:
    # The loss overflows, which only the tests of the gradient can see.
    job.write_text(job.read_text().replace('observed = "lat.npy"', "observed = 1e200"))
    found = adhex_json("verify", job, "--threads", 1, code=3)
    assert not found["passed"]
    assert {check["passed"] for check in found["checks"]} == {True, False}
    assert "FAILS" in adhex("verify", job, "--threads", 1, code=3).stdout


def test_bench_has_one_digest_and_live_fronts(tmp_path: Path) -> None:
    one = adhex_json(*BENCH, "--threads", 2)
    three = adhex_json(*BENCH, "--nodes", 3, "--threads", 1, "--out", tmp_path / "out")
    assert one["digest"] == three["digest"] == read_result(tmp_path / "out")["digest"]
    assert one["digest"] != adhex_json(*BENCH, "--threads", 2, "--seed", 2)["digest"]
    assert 0 < one["late_share"] < one["activated_share"] < 1
    assert one["ns_per_cell_step"] == pytest.approx(2e9 * one["seconds"] / (32 * 24 * 16 * 200))


def test_benchs_beats_differ_and_have_one_digest_side_by_side(tmp_path: Path) -> None:
    in_turn = adhex_json(*BENCH, "--beats", 3, "--threads", 1)
    together = adhex_json(*BENCH, "--beats", 3, "--nodes", 3, "--threads", 4, "--out", tmp_path)
    assert together["nodes"] == 3
    assert together["digest"] == in_turn["digest"]
    misfits = [beat["misfit"] for beat in together["beats"]]
    assert len(set(misfits)) == 3
    assert misfits[0] == pytest.approx(adhex_json(*BENCH, "--threads", 1)["misfit"])


@pytest.mark.parametrize(
    ("kind", "word"), [("forward", "mean thread"), ("verify", "holds"), ("fit", "digest")]
)
def test_bench_runs_the_other_kinds(kind: str, word: str) -> None:
    assert word in adhex(*BENCH, "--threads", 2, "--kind", kind, "--iterations", 1).stdout


@pytest.mark.parametrize(
    "arguments",
    [
        ["--shape", 65536, 65536, 65536],
        ["--shape", 8, 8, 8, "--blocks", 9, 1, 1],
        ["--shape", 8, 8, 8, "--memory-per-node", "plenty"],
        ["--shape", 8, 8, 8, "--kind", "fit", "--beats", 2],
    ],
)
def test_bench_refuses_what_makes_no_sense(arguments: list[object]) -> None:
    adhex("bench", "larchmont", *arguments, code=2)


def test_models_lists_parameters_with_units() -> None:
    models = {m["name"]: m for m in map(json.loads, adhex("models", "--json").stdout.splitlines())}
    parameters = {p["name"]: p for p in models["mitchell-schaeffer"]["parameters"]}
    assert (parameters["tau_in"]["unit"], parameters["tau_in"]["default"]) == ("ms", 0.3)
    assert "S/m" in adhex("models").stdout
