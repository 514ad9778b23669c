"""What a command has computed reaches its user, through the real program."""

import json
import os
import resource
import signal
import stat
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from harness import (
    PATIENCE,
    PROGRAM,
    LastingCluster,
    adhex,
    finish,
    lasting_cluster,
    read_result,
    start,
    wait_until,
    write_endless_job,
    write_job,
    write_long_fit,
)

NO_CAPTURE = {
    "kind": "forward",
    "grid": {"shape": [48, 40, 1], "spacing": 0.25},
    "time": {"duration": 60},
    "tissue": {"sigma_l": 0.2, "sigma_t": 0.2},
    "beat": [{"stimulus": [{"center": [1, 1, 0], "radius": 0.3, "duration": 2, "amplitude": 0.5}]}],
}


def start_fit(folder: Path, nodes: int = 1) -> "subprocess.Popen[str]":
    """A run of a fit that has printed its second iteration."""
    fit = write_long_fit(folder / "job")
    process = start("run", fit, "--out", folder / "out", "--threads", 1, "--nodes", nodes)
    assert process.stderr is not None
    assert any(line.split()[0] == "2" for line in process.stderr)
    return process


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_an_interrupted_fit_keeps_its_finished_iterations(tmp_path: Path, number: int) -> None:
    process = start_fit(tmp_path)
    for _ in range(2):  # As `timeout` does.
        os.killpg(process.pid, number)
    finish(process, 1)
    history = read_result(tmp_path / "out")["history"]
    assert len(history) >= 3
    assert history[-1]["loss"] < history[0]["loss"]
    assert (tmp_path / "out/sigma_l.npy").exists()


def test_a_fit_is_kept_though_its_terminal_has_gone(tmp_path: Path) -> None:
    process = start_fit(tmp_path)
    assert process.stderr is not None
    process.send_signal(signal.SIGHUP)
    process.stderr.close()
    assert process.wait(60) == 1
    assert len(read_result(tmp_path / "out")["history"]) >= 3


def test_a_fit_is_kept_though_its_nodes_get_the_signal_too(tmp_path: Path) -> None:
    process = start_fit(tmp_path)
    (node,) = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
        os.kill(int(node), number)
    process.terminate()
    finish(process, 1)
    assert read_result(tmp_path / "out")["digest"]


def test_a_fit_that_loses_a_node_leaves_its_last_iteration(tmp_path: Path) -> None:
    process = start_fit(tmp_path, nodes=2)
    nodes = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    os.kill(int(nodes[0]), signal.SIGKILL)
    assert str(tmp_path / "out-preview") in finish(process, 3).stderr
    assert len(read_result(tmp_path / "out-preview")["history"]) >= 3
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("kept", ["preview", "doubted"])
def test_one_interrupt_loses_nothing_that_is_put_aside(
    tmp_path: Path, kept: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    if kept == "preview":
        process = start_fit(tmp_path, nodes=2)
    else:
        monkeypatch.delenv("ADHEX_ACCEPT")
        Path("job.json").write_text(json.dumps(NO_CAPTURE))
        process = start("run", "job.json", "--out", "out", "--threads", 1)
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children")

    def has_node() -> bool:
        with suppress(OSError):  # The folder's remover comes first, and soon goes.
            lines = [Path(f"/proc/{pid}/cmdline") for pid in children.read_text().split()]
            return any("\0node\0" in line.read_text() for line in lines)
        return False

    wait_until(lambda: has_node() or process.poll() is not None)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with suppress(ProcessLookupError):  # The short job may have ended.
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1, limits[1]))
    if kept == "preview":
        os.kill(int(children.read_text().split()[0]), signal.SIGKILL)
    assert process.stderr is not None
    if any("Make room" in line for line in process.stderr):
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limits)
        process.send_signal(signal.SIGINT)
    process.communicate(timeout=PATIENCE)
    assert read_result(tmp_path / f"out-{kept}")["outputs"]


def test_a_fit_outlives_the_reader_of_its_progress(tmp_path: Path) -> None:
    reading, writing = os.pipe()
    os.close(reading)
    words = [PROGRAM, "run", write_job(tmp_path, kind="fit"), "--out", tmp_path / "out"]
    ended = subprocess.run(words, stdout=writing, stderr=writing, timeout=PATIENCE, check=False)
    os.close(writing)
    assert ended.returncode == 1
    assert read_result(tmp_path / "out")["digest"]


@pytest.mark.parametrize(("streams", "code"), [(">/dev/full", 1), (">&- 2>&-", 1), ("<&- 2>&-", 0)])
def test_lost_output_is_a_failure_but_loses_no_result(
    job: Path, tmp_path: Path, streams: str, code: int
) -> None:
    for words in '"$1" --out "$2"', "--help":
        line = ["sh", "-c", f'exec "$0" run {words} {streams}', PROGRAM, job, tmp_path / "out"]
        assert subprocess.run(line, timeout=PATIENCE, check=False).returncode == code
    assert read_result(tmp_path / "out")["digest"]


def test_a_result_whose_folder_was_taken_meanwhile_is_written_elsewhere(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    process = start_fit(tmp_path)
    (tmp_path / "out").write_text("mine")
    process.terminate()
    message = finish(process, 1).stderr
    (spare,) = tmp_path.glob("adhex-result-*")
    assert str(spare) in message
    assert read_result(spare)["history"]
    assert (tmp_path / "out").read_text() == "mine"


@pytest.mark.parametrize("how", [["--threads", "1"], ["--reference"]])
def test_a_prepared_folder_is_filled_and_stays_the_same_folder(
    job: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: list[str]
) -> None:
    out = tmp_path / "out"
    out.mkdir(mode=0o700)
    (out / "lost+found").mkdir()
    before = out.stat()
    monkeypatch.chdir(out)
    adhex("run", job, "--out", ".", *how)
    assert (out.stat().st_ino, stat.S_IMODE(out.stat().st_mode)) == (before.st_ino, 0o700)
    assert read_result(Path())["digest"]
    assert not list(out.glob(".*"))
    assert "never overwritten" in adhex("run", job, "--out", ".", code=2).stderr


@pytest.mark.parametrize("kind", ["gradient", "fit"])
def test_a_result_is_fetched_without_its_recording(kind: str, tmp_path: Path) -> None:
    job = write_job(tmp_path / "job", kind=kind, iterations=1)
    job.write_text(job.read_text().replace('"sigma_l.npy"', "0.3"))
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        job_id = cluster.submit(job)
        digest = cluster.result(job_id, tmp_path / "before")["digest"]
        for piece in cluster.data("n0").glob("pieces-*/**/input-*"):
            piece.unlink()
        assert cluster.result(job_id, tmp_path / "after")["digest"] == digest
    assert "lost an input" in (tmp_path / "after/report.html").read_text()


def test_results_says_what_it_holds_back_and_removing_frees_keys(
    shared_cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    slow = shared_cluster.submit(write_endless_job(tmp_path / "endless"))
    quick = shared_cluster.submit(job, "--queue", "/other", "--key", "monday")
    shared_cluster.result(quick, tmp_path / "quick")
    listed = shared_cluster.run("results")
    assert not listed.stdout
    assert f"1 result is held back behind job {slow}," in listed.stderr
    assert not shared_cluster.run("results", "--queue", "/other").stderr

    shared_cluster.run("cancel", slow)
    assert len(shared_cluster.run("remove", slow, quick).stdout.splitlines()) == 2
    assert not shared_cluster.run("results").stdout
    other = write_job(tmp_path / "other", seed=1)
    again = shared_cluster.submit(other, "--key", "monday")
    assert again not in (slow, quick)
    assert shared_cluster.submit(other, "--key", "monday") == again
