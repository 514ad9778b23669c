"""A long `run` of a fit keeps its iterations beside --out, though it is given no archive."""

import os
import shutil
import signal
import time

import pytest
from archives import ArchivedRun, kill_all
from harness import finish, read_result, start, write_job, write_long_fit


class PlainRun(ArchivedRun):
    @property
    def archive(self):
        return self.folder / "out.adhex-progress"

    def start(self, *more, nodes=1, out=None):
        local = ["--nodes", nodes, "--threads", 1]
        return start("run", self.job, "--out", out or self.out, *local, *more)

    def start_long(self, nodes=1):
        """A pause makes the run long on any machine."""
        process = self.start(nodes=nodes)
        assert any(line.split()[0] == "0" for line in process.stderr)
        process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        process.send_signal(signal.SIGCONT)
        return process

    def start_keeping(self, nodes=1):
        process = self.start_long(nodes)
        self.wait_for(process, lambda entry: entry.evaluations >= 2)
        return process


@pytest.mark.parametrize("nodes", [1, 2])
def test_the_same_command_goes_on_after_a_kill(fit, tmp_path, nodes):
    run = PlainRun(fit[0], tmp_path)
    kill_all(run.start_keeping(nodes))
    assert {entry.steps for entry in run.entries()} == {0}
    result, said = run.finish(nodes=1)
    assert "taken from the archive: iteration" in said
    assert result["digest"] == fit[1]["digest"]
    assert not run.archive.exists()


def test_a_changed_job_neither_takes_nor_removes_the_progress(fit, tmp_path):
    run = PlainRun(fit[0], tmp_path)
    kill_all(run.start_keeping())
    (notes := run.files()[0].with_name("notes.txt")).touch()
    kept = run.files()
    other = PlainRun(write_job(tmp_path / "other", kind="fit", iterations=1), tmp_path)
    result, said = other.finish(nodes=1)
    assert "starts afresh" in said
    assert not result["recoveries"]
    assert run.files() == kept
    shutil.rmtree(run.out)
    assert "taken from the archive: iteration" in run.finish(nodes=1)[1]
    assert run.files() == [notes]


def test_the_results_new_parents_are_not_made_private(fit, tmp_path):
    run = PlainRun(fit[0], tmp_path / "new")
    before = os.umask(0o022)
    try:
        kill_all(run.start_keeping())
    finally:
        os.umask(before)
    assert run.folder.stat().st_mode & 0o777 == 0o755


def test_damaged_progress_costs_only_time(fit, tmp_path):
    run = PlainRun(fit[0], tmp_path)
    kill_all(run.start_keeping())
    for file in run.files():
        file.write_bytes(file.read_bytes()[::-1])
    assert run.finish(nodes=1)[0]["digest"] == fit[1]["digest"]
    assert not run.archive.exists()


def test_an_interrupt_still_writes_the_last_iteration(fit, tmp_path):
    run = PlainRun(fit[0], tmp_path)
    process = run.start_keeping()
    process.send_signal(signal.SIGINT)
    assert "what the job had finished is written" in finish(process, 1).stderr
    assert read_result(run.out)["history"]
    assert not run.archive.exists()


def end_in_order(process, number=signal.SIGTERM):
    process.send_signal(number)
    assert "what the job had finished is written" in finish(process, 1).stderr


def test_a_reboot_writes_a_result_that_is_unfinished(tmp_path):
    """Its fit is too long to end first on any machine."""
    run = PlainRun(write_long_fit(tmp_path / "fit", 5000), tmp_path)
    end_in_order(run.start_keeping())
    stopgap = read_result(run.out)
    assert 1 < len(stopgap["history"]) < 5000
    assert stopgap["verdict"].startswith("Stopped on request")
    assert run.files()


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_the_same_command_replaces_what_a_reboot_had_it_write(fit, tmp_path, number):
    run = PlainRun(fit[0], tmp_path)
    end_in_order(run.start_keeping(), number)
    stopgap = read_result(run.out)
    assert len(stopgap["history"]) > 1
    other = PlainRun(write_job(tmp_path / "other", kind="fit", iterations=1), tmp_path)
    assert "already exists" in finish(other.start(), 2).stderr
    assert read_result(run.out) == stopgap
    (run.out / "notes.txt").touch()
    result, said = run.finish(nodes=1)
    assert "taken from the archive: iteration" in said
    assert result["digest"] == fit[1]["digest"]
    assert [file.name for file in (tmp_path / "out-interrupted").iterdir()] == ["notes.txt"]
    assert not run.archive.exists()
    assert "already exists" in finish(run.start(), 2).stderr


def test_a_reboot_that_finds_nothing_kept_loses_no_written_iteration(fit, tmp_path):
    run = PlainRun(fit[0], tmp_path)
    rows = []
    for iteration in "9", "1":
        process = run.start()
        assert any(line.split()[0] == iteration for line in process.stderr)
        end_in_order(process)
        rows.append(len(read_result(run.out)["history"]))
        for file in run.files():
            file.unlink()
    assert rows[1] >= rows[0]
    assert run.finish(nodes=1)[0]["digest"] == fit[1]["digest"]
    assert [folder.name for folder in tmp_path.glob("out*")] == ["out"]


@pytest.mark.parametrize("fault", ["a file", "read-only", "full", "hangs"])
def test_a_place_that_fails_does_not_fail_the_run(
    fit, tmp_path, monkeypatch, faulty_library, fault
):
    run = PlainRun(fit[0], tmp_path)
    if fault == "a file":
        run.archive.touch()
    else:
        monkeypatch.setenv("LD_PRELOAD", str(faulty_library))
        monkeypatch.setenv("FAULTY_FOLDER", str(run.archive))
    process = run.start_keeping() if fault == "hangs" else None
    os.symlink(fault, f"{run.archive}.fault")
    process = process or run.start_long()
    if fault == "hangs":
        while not (run.out / "result.json").exists() and process.poll() is None:
            time.sleep(0.05)
        os.unlink(f"{run.archive}.fault")
    said = finish(process).stderr
    assert fault == "hangs" or str(run.archive) in said
    assert read_result(run.out)["digest"] == fit[1]["digest"]
    assert not run.archive.is_dir()


def test_a_short_run_writes_nothing_there(tmp_path):
    run = PlainRun(write_job(tmp_path / "fit", kind="fit", iterations=1, steps=100), tmp_path)
    run.archive.touch()  # Any try would give a warning.
    began = time.monotonic()
    said = run.finish(nodes=1)[1]
    assert "a kill would lose" not in said or time.monotonic() - began > 5
