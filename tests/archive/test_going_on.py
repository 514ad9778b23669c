"""What `run --archive` takes up, and what it never does."""

import json
import re
import shutil
import signal
import stat
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from archives import ArchivedRun, kill_all
from harness import (
    PROGRAM,
    adhex,
    adhex_json,
    finish,
    read_result,
    wait_until,
    write_endless_job,
    write_job,
    write_long_fit,
)


@pytest.mark.parametrize(("before", "after"), [(4, 2), (1, 3)])
def test_a_gradient_that_is_told_to_end_goes_on_in_reverse(gradient, tmp_path, before, after):
    job, undisturbed = gradient
    steps = 6000
    # With so little memory it recomputes much, so its reverse pass lasts.
    memory = 1.25 * adhex_json("check", job)["least_memory"] // before
    cramped = shutil.copytree(job.parent, tmp_path / "job") / job.name
    cramped.write_text(
        job.read_text().replace("save_every = 256", f'memory_per_node = "{memory:.0f}B"')
    )
    run = ArchivedRun(cramped, tmp_path)
    process = run.start("--archive-every", 0, nodes=before)
    run.wait_for(process, lambda entry: entry.steps > steps)
    seen = 2 * steps - run.entries()[-1].steps
    process.terminate()
    told = re.search(r"Its archive has reverse step (\d+)", finish(process, 1).stderr)
    assert int(told[1]) < seen
    assert not run.out.exists()

    run.job = job
    result, said = run.finish(nodes=after)
    assert f"taken from the archive: reverse step {told[1]}\n" in said
    assert result["digest"] == undisturbed["digest"]
    assert result["recoveries"][0]["saved_step"] == int(told[1])
    assert [entry.is_result for entry in run.entries()] == [True]


def test_a_finished_job_is_not_computed_again(fit, tmp_path):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    assert run.finish()[0]["digest"] == undisturbed["digest"]
    files = run.files()
    assert {stat.S_IMODE(file.stat().st_mode) for file in files} == {0o600}
    assert stat.S_IMODE(files[0].parent.stat().st_mode) == 0o700

    assert "has this result already" in run.finish(nodes=1)[1]
    shutil.rmtree(run.out)
    result, said = run.finish(nodes=3)
    assert "taken from the archive: the result" in said
    assert result["history"] == undisturbed["history"]
    assert (run.out / "sigma_l.npy").read_bytes() == (
        job.parent / "undisturbed/sigma_l.npy"
    ).read_bytes()
    assert run.files() == files


def test_a_folder_that_lacks_an_array_does_not_pass_for_the_result(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    run.finish(nodes=1)
    assert "lacks activation_0.h5" in finish(run.start("--format", "hdf5", nodes=1), 2).stderr
    (run.out / "grad_sigma_l.npy").unlink()
    assert "lacks grad_sigma_l.npy" in finish(run.start(nodes=1), 2).stderr


@pytest.mark.parametrize("array_format", ["npy", "hdf5", "nifti", "vti"])
def test_a_damaged_array_does_not_pass_for_the_result(job, tmp_path, array_format):
    package = pytest.importorskip("adhex")
    run = ArchivedRun(job, tmp_path)
    run.finish("--format", array_format, nodes=1)
    (file,) = run.out.glob("grad_sigma_l.*")
    whole = file.read_bytes()
    flipped = whole[:-99] + bytes([whole[-99] ^ 1]) + whole[-98:]
    with package.Cluster(threads=1, archive=tmp_path / "other") as cluster:
        future = cluster.submit(job)
        future.write(run.out, array_format)
        for damaged in whole[:-99], flipped:
            file.write_bytes(damaged)
            with pytest.raises(package.BadInputError, match="already exists"):
                future.write(run.out, array_format)
    said = finish(run.start("--format", array_format, nodes=1), 2).stderr
    assert f"damaged or changed {file.name}" in said


def test_a_predicted_map_is_checked_as_any_other_array(fit, tmp_path):
    run = ArchivedRun(fit[0], tmp_path)
    run.finish(nodes=1)
    assert "has this result already" in run.finish(nodes=1)[1]
    (run.out / "predicted_0_low.npy").unlink()
    assert "lacks predicted_0_low.npy" in finish(run.start(nodes=1), 2).stderr
    (run.out / "predicted_0.npy").write_bytes((run.out / "predicted_0_high.npy").read_bytes())
    assert "changed predicted_0.npy" in finish(run.start(nodes=1), 2).stderr


def test_a_timeline_that_another_run_has_written_is_kept_and_named(fit, tmp_path):
    run = ArchivedRun(fit[0], tmp_path)
    trace = tmp_path / "trace.json"
    process = run.start("--timeline", trace, nodes=1)
    run.wait_for(process, lambda entry: True)
    trace.write_text("the other run's")
    for said in finish(process).stderr, run.finish("--timeline", trace, nodes=1)[1]:
        assert f"{trace} exists already, and stays as it is" in said
    assert trace.read_text() == "the other run's"


def test_progress_after_the_last_iteration_is_named(tmp_path):
    job = write_long_fit(tmp_path / "job", 3, "error_bars = 200", blocks=(1, 1, 1))
    run = ArchivedRun(job, tmp_path)
    process = run.start(nodes=1)
    run.wait_for(process, lambda entry: entry.evaluations >= 20)
    process.terminate()
    said = finish(process, 1).stderr
    assert f"Its archive has iteration 3, evaluation {run.entries()[-1].evaluations}" in said


@pytest.mark.parametrize("name", ["gs://bucket/prefix", Path("s3://bucket/prefix"), ""])
def test_python_makes_no_folder_of_a_url_or_an_empty_name(job, tmp_path, monkeypatch, name):
    package = pytest.importorskip("adhex")
    (tmp_path / "here").mkdir()
    monkeypatch.chdir(tmp_path / "here")
    with pytest.raises(package.BadInputError, match="is a URL" if name else "empty name"):
        package.run(job, threads=1, archive=name)
    assert not list(Path().iterdir())


def test_another_result_is_never_taken_for_its_own(job, tmp_path):
    run = ArchivedRun(job, tmp_path)
    adhex("run", write_job(tmp_path / "other", seed=1), "--out", run.out)
    other = read_result(run.out)
    assert "already exists" in finish(run.start(), 2).stderr
    adhex("run", job, "--out", tmp_path / "own", "--archive", run.archive)
    assert "already exists" in finish(run.start(), 2).stderr
    assert read_result(run.out) == other


CHANGES = [
    ("steps = 300", "steps = 301"),
    ("dt = 0.025", "dt = 0.024"),
    ("blocks = [3, 2, 2]", "blocks = [2, 2, 2]"),
    ("steps = 300", "steps = 300\nround_steps = 3"),
    ("spacing = 0.25", "spacing = 0.26"),
    ('name = "mitchell-schaeffer"', 'name = "mitchell-schaeffer"\ntau_in = 0.31'),
    ("sigma_t = 0.1", "sigma_t = 0.10000000000000002"),
    ("[0.9, 0.3, 0.1]", "[0.9, 0.3, 0.2]"),
    ("amplitude = 0.5", "amplitude = 0.6"),
    ("iterations = 2", "iterations = 1"),
    ("iterations = 2", "iterations = 2\nsmoothness = 0.5"),
    ("[0.02, 0.6]", "[0.02, 0.5]"),
    ('["sigma_l", "sigma_t"]', '["sigma_t", "sigma_l"]\ncoarse = false'),
]


def test_a_changed_job_takes_up_nothing(tmp_path):
    job = write_job(tmp_path / "job", kind="fit", iterations=2)
    text = job.read_text()
    run = ArchivedRun(job, tmp_path)

    def takes_up() -> bool:
        shutil.rmtree(run.out, ignore_errors=True)
        said = run.finish(nodes=1)[1]
        assert ("starts afresh" in said) != ("taken from the archive" in said)
        return "taken from the archive" in said

    assert not takes_up()
    for old, new in CHANGES:
        assert old in text
        job.write_text(text.replace(old, new))
        assert not takes_up(), new
    job.write_text(f'name = "x"\n{text}\n[resources]\nsave_every = 8\nmemory_per_node = "1GiB"\n')
    assert takes_up()
    for name in "sigma_l.npy", "lat.npy":
        values = np.load(job.parent / name)
        values[9, 9, 3] = np.nextafter(values[9, 9, 3], 0)
        np.save(job.parent / name, values)
        assert not takes_up(), name
    run.job = shutil.move(job.parent, tmp_path / "moved") / job.name
    assert takes_up()


def test_several_runs_at_once(fit, tmp_path):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    first, second = run.start(nodes=1), run.start(nodes=1)
    run.wait_for(first, lambda entry: entry.evaluations >= 3)
    third = run.start(out=tmp_path / "third")
    said = [finish(process).stderr for process in (first, second, third)]
    assert "warning" not in "".join(said)
    assert "".join(said).count("has this result already") == 1
    for out in run.out, tmp_path / "third":
        assert read_result(out)["digest"] == undisturbed["digest"]
    shutil.rmtree(run.out)
    assert "taken from the archive: the result" in run.finish()[1]


def test_an_archive_within_the_results_folder_is_refused(job, tmp_path):
    out = tmp_path / "out"
    assert "within" in adhex("run", job, "--out", out, "--archive", out / "a", code=2).stderr
    assert not out.exists()
    adhex("run", job, "--out", out, "--archive", tmp_path / "out-archive")


def test_a_command_that_was_suspended_submits_its_job_again(cluster, tmp_path):
    def states():
        return sorted(job["state"] for job in cluster.json("status")["jobs"])

    run = ArchivedRun(write_endless_job(tmp_path / "endless"), tmp_path)
    process = run.start("--cluster", cluster.file, nodes=None)
    try:
        wait_until(lambda: states() == ["running"])
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "running" not in states())
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: "running" in states() or process.poll() is not None)
        assert process.poll() is None
    finally:
        kill_all(process)


def test_a_fit_outlives_a_lasting_cluster(fit, cluster, tmp_path):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    process = run.start("--cluster", cluster.file, nodes=None)
    run.wait_for(process, lambda entry: entry.evaluations >= 3)
    process.terminate()
    assert "Its archive has iteration" in finish(process, 1).stderr
    assert not cluster.json("status")["jobs"]

    reached = run.entries()[-1].evaluations
    process = run.start("--cluster", cluster.file, nodes=None)
    run.wait_for(process, lambda entry: entry.evaluations > reached)
    cluster.cut_power()
    kill_all(process)
    result, said = run.finish()
    assert "taken from the archive: iteration" in said
    assert result["digest"] == undisturbed["digest"]


def test_run_stays_on_this_machine_unless_it_is_told(job, tmp_path):
    subprocess.run(
        [PROGRAM, "run", job, "--out", tmp_path / "out"],
        env={"ADHEX_CLUSTER": "absent.toml", "ADHEX_ACCEPT": "all"},
        check=True,
        capture_output=True,
    )
    assert read_result(tmp_path / "out")["digest"]


PYTHON = """
import sys, adhex
result = adhex.run(sys.argv[1], nodes=2, threads=1, archive=sys.argv[2])
print(result.info["digest"], len(result.info["recoveries"]))
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_python_goes_on_too(fit, tmp_path, number):
    job, undisturbed = fit
    run = ArchivedRun(job, tmp_path)
    command = [sys.executable, "-c", PYTHON, job, run.archive]
    package = {"cwd": Path(pytest.importorskip("adhex").__file__).parents[1], "text": True}
    process = subprocess.Popen(command, stderr=subprocess.PIPE, **package)
    run.wait_for(process, lambda entry: entry.evaluations >= 3)
    process.send_signal(number)
    assert "The same call goes on from there" in finish(process, -number).stderr
    assert subprocess.check_output(command, **package).split() == [undisturbed["digest"], "1"]
    assert "taken from the archive: the result" in run.finish()[1]


def test_a_result_with_other_labels_is_not_taken_for_its_own(tmp_path):
    def run(names, out, code=0):
        keys = {
            "kind": "forward",
            "grid": {"shape": [40, 36, 1], "spacing": 0.25},
            "time": {"dt": 0.04, "steps": 1000, "trace_interval": 1.0},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
            "signals": {"positions": [[-20, 0, 5], [30, 9, 5]], "names": names},
            "beat": [
                {
                    "stimulus": [
                        {"center": [3, 3, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
                    ]
                }
            ],
        }
        job = tmp_path / "job.json"
        job.write_text(json.dumps(keys))
        adhex("run", job, "--out", tmp_path / out, "--archive", tmp_path / "archive", code=code)
        return read_result(tmp_path / out)["digest"]

    assert run(["LA", "RA"], "first") == run(["RA", "LA"], "second")
    run(["RA", "LA"], "first", code=2)
    run(["RA", "LA"], "second")


def test_a_repeated_python_program_leaves_the_result_that_it_has_saved(job, tmp_path):
    package = pytest.importorskip("adhex")
    for _ in range(2):
        with package.Cluster(threads=1, archive=tmp_path / "archive") as cluster:
            (result := cluster.run(job)).save(tmp_path / "saved")
            (future := cluster.submit(job)).write(tmp_path / "written", "hdf5")
            with pytest.raises(package.BadInputError, match="already exists"):
                future.write(tmp_path / "written")
    next(iter(result.arrays.values())).fill(7)
    with pytest.raises(package.BadInputError, match="already exists"):
        result.save(tmp_path / "saved")


def test_writing_to_a_new_folder_fetches_nothing_into_memory(job, tmp_path, monkeypatch):
    package = pytest.importorskip("adhex")
    monkeypatch.delattr(package.Future, "_fetch")
    with package.Cluster(threads=1, archive=tmp_path / "archive") as cluster:
        cluster.submit(job).write(tmp_path / "written")
    assert read_result(tmp_path / "written")["digest"]
