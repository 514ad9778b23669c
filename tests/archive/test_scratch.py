"""Within an allocation, TMPDIR is no place to leave the only copy of a result."""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import adhex
import pytest
from harness import finish, read_result, start, write_job, write_long_fit


@pytest.fixture
def home(tmp_path, monkeypatch):
    """The working folder of an allocation."""
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    return tmp_path / "home"


def test_the_command_waits_for_a_lasting_place(home, tmp_path):
    out = tmp_path / "out"
    process = start("run", write_long_fit(tmp_path / "job"), "--out", out, "--threads", 1)
    assert any(line.split()[0] == "2" for line in process.stderr)
    out.write_text("in the way")
    home.rmdir()
    process.terminate()
    assert any("before the allocation ends" in line for line in process.stderr)
    assert read_result(next(tmp_path.glob("scratch/adhex-result-*")))["history"]
    out.unlink()
    finish(process, 1)
    assert read_result(out)["history"]
    assert not list(tmp_path.glob("scratch/adhex-result-*"))


def test_python_waits_for_the_working_folder(home, tmp_path, monkeypatch):
    def fail_to_fetch(_future, **_options):
        shutil.rmtree(home)
        monkeypatch.setattr(time, "sleep", lambda _seconds: monkeypatch.chdir(tmp_path))
        raise MemoryError

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "scratch"))
    monkeypatch.setattr(adhex.Future, "_fetch", fail_to_fetch)
    with pytest.raises(MemoryError, match="wrote the result"):
        adhex.run(write_job(tmp_path / "job"), threads=1)
    assert not list(tmp_path.glob("scratch/adhex-result-*"))
    assert read_result(next(tmp_path.glob("adhex-result-*")))["digest"]


@pytest.mark.parametrize(("handler", "folders"), [("raise", 1), ("pass", 0)])
def test_a_failed_save_that_ends_the_program_loses_no_result(
    home, job, monkeypatch, handler, folders
):
    monkeypatch.setenv("PYTHONPATH", str(Path(adhex.__file__).parents[1]))
    code = f"""
import adhex
try:
    adhex.run("{job}", threads=1).save("{job}/result")
except adhex.Error:
    {handler}
"""
    assert subprocess.call([sys.executable, "-c", code]) == folders
    assert len(list(home.glob("adhex-result-*/result.json"))) == folders


def test_a_failed_save_is_tried_again_while_no_other_place_lasts(home, job, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(adhex.__file__).parents[1]))
    out = tmp_path / "out"
    out.write_text("in the way")
    code = (
        f"import adhex, os; r = adhex.run('{job}', threads=1); os.rmdir('{home}'); r.save('{out}')"
    )
    process = subprocess.Popen([sys.executable, "-c", code], stderr=subprocess.PIPE, text=True)
    try:
        assert any("Make room" in line for line in process.stderr)
        out.unlink()
        finish(process, 1)
    finally:
        process.kill()
    assert read_result(out)["digest"]


def test_the_command_does_not_wait_if_the_archive_has_the_result(home, tmp_path):
    out, fit = tmp_path / "out", write_job(tmp_path / "fit", kind="fit", iterations=30)
    process = start("run", fit, "--out", out, "--archive", tmp_path / "archive", "--threads", 1)
    assert any("starts afresh" in line for line in process.stderr)
    out.write_text("in the way")
    home.rmdir()
    assert "The result is in" in finish(process, 1).stderr
