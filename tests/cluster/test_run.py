"""`adhex run`, through the real program."""

import itertools
import os
import signal
import subprocess
import termios
from pathlib import Path

import numpy as np
import pytest
from harness import (
    PROGRAM,
    adhex,
    adhex_json,
    finish,
    read_result,
    start,
    wait_until,
    write_endless_job,
    write_job,
)


def children_of(process: "subprocess.Popen[str]") -> list[int]:
    tasks = Path(f"/proc/{process.pid}/task").iterdir()
    return [int(pid) for task in tasks for pid in (task / "children").read_text().split()]


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.fixture
def scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Where the program keeps its temporary files."""
    folder = tmp_path / "scratch"
    folder.mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    return folder


def start_endless_run(folder: Path, nodes: int) -> tuple["subprocess.Popen[str]", list[int]]:
    """A run that has reported progress, and its nodes."""
    job = write_endless_job(folder / "job")
    process = start("run", job, "--out", folder / "out", "--nodes", nodes, "--threads", 1)
    assert process.stderr is not None
    assert any("forward step" in line for line in process.stderr)
    return process, children_of(process)


def test_a_gradient_on_three_nodes_matches_the_reference(job: Path, tmp_path: Path) -> None:
    printed = adhex_json("run", job, "--out", tmp_path / "three", "--nodes", 3, "--threads", 1)
    adhex("run", job, "--out", tmp_path / "reference", "--reference")
    assert printed == read_result(tmp_path / "three")
    assert printed["loss"] == pytest.approx(read_result(tmp_path / "reference")["loss"], rel=1e-12)
    assert printed["receipt"]["applied"] == printed["receipt"]["expected"] > 0
    for name in ("grad_sigma_l.npy", "grad_sigma_t.npy"):
        found, expected = (np.load(tmp_path / run / name) for run in ("three", "reference"))
        assert np.abs(found - expected).max() < 1e-12 * np.abs(expected).max()


def test_one_node_gives_the_same_digest_and_says_that_nothing_was_saved(
    job: Path, tmp_path: Path, scratch: Path
) -> None:
    alone = adhex("run", job, "--out", tmp_path / "one").stdout
    together = adhex("run", job, "--out", tmp_path / "two", "--nodes", 2).stdout
    assert read_result(tmp_path / "one")["digest"] in together
    assert "one machine" in alone
    assert "one machine" not in together
    assert not list(scratch.iterdir())


def test_a_fit_prints_an_aligned_row_for_each_iteration(tmp_path: Path) -> None:
    job = write_job(tmp_path / "job", kind="fit", iterations=3)
    done = adhex("run", job, "--out", tmp_path / "out", "--nodes", 2)
    rows = [line for line in done.stderr.splitlines() if line.startswith(" ")]
    assert [row.split()[0] for row in rows] == ["iter", "0", "1", "2", "3"]
    assert len({len(row) for row in rows}) == 1
    assert done.stdout.startswith("stopped")


def test_format_picks_the_arrays_format(job: Path, tmp_path: Path) -> None:
    adhex("run", job, "--out", tmp_path / "out", "--format", "nifti")
    assert list((tmp_path / "out").glob("grad_sigma_l.nii*"))
    assert "bmp" in adhex("run", job, "--out", tmp_path / "no", "--format", "bmp", code=2).stderr


def test_a_bad_job_is_refused_and_leaves_no_folder(job: Path, tmp_path: Path) -> None:
    job.write_text(job.read_text().replace("dt = 0.025", "dt = 2.5"))
    failure = adhex_json("run", job, "--out", tmp_path / "out", "--nodes", 3, code=2)
    assert "dt" in failure["error"]
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("how", [("--nodes", 2, "--threads", 1), ("--reference",)])
@pytest.mark.parametrize(
    ("kind", "change"),
    [
        ("forward", ("amplitude = 0.5", "amplitude = 1000")),
        ("gradient", ("amplitude = 0.5", "amplitude = 1000")),
        ("gradient", ('observed = "lat.npy"', "observed = 1e200")),
    ],
)
def test_a_run_that_overflows_gives_no_result(
    tmp_path: Path, kind: str, change: tuple[str, str], how: tuple[object, ...]
) -> None:
    job = write_job(tmp_path, kind=kind)
    job.write_text(job.read_text().replace(*change))
    message = adhex("run", job, "--out", tmp_path / "out", *how, code=3).stderr
    assert "blew up" in message or "overflowed" in message
    assert not (tmp_path / "out").exists()


def test_an_earlier_result_is_never_replaced(job: Path, tmp_path: Path) -> None:
    (tmp_path / "out").mkdir()
    (tmp_path / "out" / "result.json").write_text("mine")
    adhex("run", job, "--out", tmp_path / "out", code=2)
    assert (tmp_path / "out" / "result.json").read_text() == "mine"


@pytest.mark.parametrize(
    "arguments", [["--nodes", "0"], ["--threads", "x"], ["--reference", "--nodes", "2"], ["--what"]]
)
def test_bad_arguments_are_bad_input(job: Path, tmp_path: Path, arguments: list[str]) -> None:
    assert arguments[0] in adhex("run", job, "--out", tmp_path / "out", *arguments, code=2).stderr


@pytest.mark.parametrize(
    ("number", "code"), [(signal.SIGINT, 1), (signal.SIGTERM, 1), (signal.SIGKILL, -9)]
)
def test_an_ended_run_leaves_nothing_behind(
    tmp_path: Path, scratch: Path, number: int, code: int
) -> None:
    process, nodes = start_endless_run(tmp_path, nodes=2)
    assert len(nodes) == 2
    assert list(scratch.iterdir())
    os.killpg(process.pid, number)
    finish(process, code)
    wait_until(lambda: not any(map(is_running, nodes)))
    assert not list(scratch.iterdir())
    assert sorted(path.name for path in tmp_path.iterdir()) == ["job", "scratch"]


def test_a_terminal_gets_one_line_of_progress_that_fits_it(tmp_path: Path) -> None:
    screen, terminal = os.openpty()
    termios.tcsetwinsize(terminal, (24, 20))
    command = [PROGRAM, "run", write_endless_job(tmp_path), "--out", tmp_path / "out"]
    with subprocess.Popen([*command, "--threads", "1"], stderr=terminal) as process:
        os.close(terminal)
        shown = b""
        while shown.count(b"forward step") < 3:
            shown += os.read(screen, 4096)
        process.terminate()
    os.close(screen)
    lines = [line for line in shown.split(b"\r\x1b[K") if b"forward step" in line]
    assert all(len(line) < 20 and b"\n" not in line for line in lines)


def test_a_run_outlives_a_lost_node(tmp_path: Path) -> None:
    process, nodes = start_endless_run(tmp_path, nodes=3)
    os.kill(nodes[0], signal.SIGKILL)
    assert process.stderr is not None
    assert any(line.startswith("recovery at forward step") for line in process.stderr)
    process.terminate()
    finish(process, 1)


def test_a_run_sends_again_the_inputs_that_died_with_its_nodes(
    tmp_path: Path, scratch: Path
) -> None:
    process, nodes = start_endless_run(tmp_path, nodes=6)

    def inputs_on(pids: list[int]) -> set[str]:
        names = [f"n{nodes.index(pid)}" for pid in pids]
        return {file.name for name in names for file in scratch.glob(f"*/*/{name}/*/*/input-*")}

    for pid in nodes:
        os.kill(pid, signal.SIGSTOP)
    left = min(map(list, itertools.combinations(nodes, 2)), key=lambda two: len(inputs_on(two)))
    assert inputs_on(left) < inputs_on(nodes)
    for pid in nodes:
        os.kill(pid, signal.SIGCONT if pid in left else signal.SIGKILL)
    assert process.stderr is not None
    assert any(line.startswith("recovery at forward step") for line in process.stderr)
    process.terminate()
    finish(process, 1)


@pytest.mark.parametrize(("nodes", "lost"), [(1, 1), (2, 1), (3, 3)])
def test_a_run_that_has_lost_too_many_nodes_is_refused(
    tmp_path: Path, nodes: int, lost: int
) -> None:
    process, pids = start_endless_run(tmp_path, nodes)
    for pid in pids[:lost]:
        os.kill(pid, signal.SIGKILL)
    assert "node" in finish(process, 3).stderr
    assert not (tmp_path / "out").exists()


def test_a_kill_before_any_node_has_started_leaves_no_folder(
    tmp_path: Path, scratch: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, library = write_endless_job(tmp_path / "job"), tmp_path / "killer.so"
    source = Path(__file__).with_name("killed_at_its_folder.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    finish(start("run", job, "--out", tmp_path / "out", "--threads", 1), -signal.SIGKILL)
    wait_until(lambda: not any(scratch.iterdir()))
