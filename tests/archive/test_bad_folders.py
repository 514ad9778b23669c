"""An archive that is damaged, or that fails."""

import shutil
import subprocess
import sys
from pathlib import Path

import msgpack
import pytest
from archives import ArchivedRun
from harness import finish, read_result


def run_to(run: ArchivedRun, evaluations: int) -> None:
    process = run.start()
    run.wait_for(process, lambda entry: entry.evaluations >= evaluations and len(run.entries()) > 1)
    process.terminate()
    finish(process, 1)


@pytest.mark.parametrize("harm", ["cut off", "flipped", "emptied", "removed"])
@pytest.mark.parametrize("suffix", [".entry", ".0.0.pack"])
def test_a_harmed_file_costs_only_the_last_entry(fit, tmp_path, suffix, harm):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    run_to(run, 8)
    file = run.entries()[-1].path.with_suffix(suffix)
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes({"cut off": file.read_bytes()[:-1], "flipped": data}.get(harm, b""))
    if harm == "removed":
        file.unlink()
    result, said = run.finish(nodes=1)
    assert result["digest"] == undisturbed["digest"]
    assert "taken from the archive: iteration" in said
    assert (file.name in said) == ((harm, suffix) != ("removed", ".entry"))
    assert not file.exists()


def test_a_damaged_result_is_computed_again_and_replaced(fit, tmp_path):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    run.finish()
    pack = run.entries()[-1].path.with_suffix(".0.0.pack")
    pack.write_bytes(pack.read_bytes()[::-1])
    for taken in "iteration", "the result":
        shutil.rmtree(run.out)
        result, said = run.finish()
        assert result["digest"] == undisturbed["digest"]
        assert f"taken from the archive: {taken}" in said


def test_another_jobs_files_are_not_taken_for_its_own(job, fit, tmp_path):
    theirs = ArchivedRun(fit[0], tmp_path / "theirs")
    theirs.finish()
    run = ArchivedRun(job, tmp_path)
    digest = run.finish()[0]["digest"]
    folder = run.files()[0].parent
    for gone in folder, run.out:
        shutil.rmtree(gone)
    shutil.copytree(theirs.files()[0].parent, folder)
    (folder / "notes.txt").write_text("mine")
    result, said = run.finish()
    assert result["digest"] == digest
    assert "is of another job" in said
    assert (folder / "notes.txt").exists()


def test_an_entry_has_its_formats_version(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.finish()
    version, _, entry = msgpack.unpackb(run.entries()[-1].path.read_bytes()[:-16])
    assert version == 1
    assert msgpack.unpackb(entry, strict_map_key=False)[0] == run.files()[0].parent.name


def test_an_archive_that_is_no_folder_is_an_error(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.archive.write_text("")
    assert f"the archive {run.archive} can't be used" in finish(run.start(), 2).stderr
    assert not run.out.exists()


def test_an_entry_that_cannot_be_read_is_an_error(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.finish()
    shutil.rmtree(run.out)
    entry = run.entries()[-1].path
    entry.unlink()
    entry.symlink_to(entry.name)
    assert entry.name in finish(run.start(), 3).stderr


@pytest.mark.usefixtures("faulty")
def test_an_archive_that_hangs_at_the_start_is_an_error(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.set_fault("hangs")
    assert "does not answer" in finish(run.start(), 2).stderr


@pytest.mark.usefixtures("faulty")
@pytest.mark.parametrize(
    ("fault", "words"),
    [("read-only", "Read-only"), ("full", "is full"), ("hangs", "does not answer")],
)
def test_an_archive_that_fails_later_stops_no_job(fit, tmp_path, fault, words):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    process = run.start()
    run.wait_for(process, lambda entry: entry.evaluations >= 2)
    run.set_fault(fault)
    warnings = [line for line in finish(process).stderr.splitlines() if "warning" in line]
    assert len(warnings) == 1
    assert words in warnings[0]
    assert read_result(run.out)["digest"] == undisturbed["digest"]

    run.set_fault("none")
    shutil.rmtree(run.out)
    result, said = run.finish()
    assert "taken from the archive: iteration" in said
    assert result["digest"] == undisturbed["digest"]


@pytest.mark.usefixtures("faulty")
def test_an_archive_that_recovers_is_written_again(fit, tmp_path):
    run = ArchivedRun(fit[0], tmp_path)
    run.set_fault("full")
    process = run.start()
    assert any("warning" in line for line in process.stderr)
    run.set_fault("none")
    finish(process)
    assert run.entries()[-1].is_result
    assert [file for file in run.files() if file.match("inputs-*.entry")]


@pytest.mark.usefixtures("faulty")
def test_a_fit_that_cannot_be_archived_at_its_end_is_kept_beside(fit, tmp_path):
    run = ArchivedRun(fit[0], tmp_path)
    run.set_fault("read-only")
    process = run.start()
    assert any(line.split()[0] == "2" for line in process.stderr)
    process.terminate()
    assert "could not be archived" in finish(process, 3).stderr
    assert len(read_result(tmp_path / "out-preview")["history"]) >= 3
    assert not run.out.exists()


@pytest.mark.usefixtures("faulty")
def test_python_logs_the_warning(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.set_fault("full")
    code = "import sys, adhex; adhex.run(sys.argv[1], archive=sys.argv[2])"
    done = subprocess.run(
        [sys.executable, "-c", code, job, run.archive],
        cwd=Path(pytest.importorskip("adhex").__file__).parents[1],
        capture_output=True,
        text=True,
        check=True,
    )
    assert "the archive can't be written" in done.stderr


@pytest.mark.usefixtures("faulty")
def test_python_exits_with_3_if_it_cannot_archive_at_its_end(fit, tmp_path, monkeypatch):
    run = ArchivedRun(fit[0], tmp_path)
    run.set_fault("read-only")
    monkeypatch.setenv("PYTHONPATH", str(Path(pytest.importorskip("adhex").__file__).parents[1]))
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    code = """
import os, signal, sys, adhex

def wait_for_iterations(job, **_options):
    while len(job.status()["history"]) < 3:
        pass
    adhex.Future._wait = wait
    os.kill(os.getpid(), signal.SIGTERM)

wait, adhex.Future._wait = adhex.Future._wait, wait_for_iterations
adhex.run(sys.argv[1], archive=sys.argv[2], threads=1)
"""
    words = [sys.executable, "-c", code, run.job, run.archive]
    process = subprocess.Popen(words, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
    assert "could not be archived" in finish(process, 3).stderr
    assert len(read_result(next(tmp_path.glob("adhex-result-*")))["history"]) >= 3
