"""`run --slurm`, with stand-ins for Slurm's commands. The cases in bugs/features use real ones."""

import fcntl
import os
import re
import select
import signal
import subprocess
import sys
import time
from itertools import takewhile
from pathlib import Path

import pytest
from archives import ArchivedRun
from harness import PROGRAM, adhex, finish, read_result, wait_until, write_endless_job


def children(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for file in lists for child in file.read_text().split()]


def words_of(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def tasks_of(process: "subprocess.Popen[str]") -> list[int]:
    return [task for child in children(process.pid) for task in children(child)]


class Allocation:
    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self.folder, self.set = folder, monkeypatch.setenv
        self.set("PATH", f"{Path(__file__).with_name('stand_in')}:{os.environ['PATH']}")
        self.set("STAND_IN_SLURM", str(folder))
        self.set("SLURM_JOB_ID", "7")
        self.set("SLURM_CPUS_ON_NODE", "1")
        self.set("SLURMD_NODENAME", "127.0.0.1")

    def resize(self, count: int) -> None:
        machines = [f"127.0.0.{number + 1}" for number in range(count)]
        self.set("SLURM_JOB_NUM_NODES", str(count))
        self.set("SLURM_JOB_NODELIST", ",".join(machines))
        for machine in machines:
            (self.folder / machine).mkdir(exist_ok=True)

    def start(self, run: ArchivedRun, machines: int) -> "subprocess.Popen[str]":
        """Returns once the fit is under way."""
        self.resize(machines)
        process = run.start("--slurm", nodes=None)
        run.wait_for(process, lambda entry: entry.evaluations >= 2)
        return process

    def show(self, machines: list[int], state: str = "RUNNING", reason: str = "None") -> None:
        """What squeue says from now on. Until then it fails."""
        names = ",".join(f"127.0.0.{number}" for number in machines)
        (self.folder / "shown").write_text(f"{state} 127.0.0.1 {names} {reason}\n")

    def requeued(self) -> set[str]:
        return {job for file in self.folder.glob("requeued") for job in file.read_text().split()}

    def scratch(self) -> list[Path]:
        return list(self.folder.glob("*/adhex-*"))


@pytest.fixture
def allocation(tmp_path, monkeypatch):
    return Allocation(tmp_path, monkeypatch)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_notice_to_the_tasks_archives_the_last_iteration(fit, allocation, tmp_path, number):
    run = ArchivedRun(fit[0], tmp_path)
    process = allocation.start(run, 4)
    assert any(line.split()[0] == "9" for line in process.stderr)
    for task in tasks_of(process):
        for pid in *children(task), task:
            os.kill(pid, number)
    rows = [line.split() for line in finish(process, 143).stderr.splitlines()]
    last = max((int(row[0]) for row in rows if row[0].isdigit()), default=9)
    assert not allocation.scratch()
    allocation.resize(2)
    result, said = run.finish("--slurm", nodes=None)
    assert int(re.search(r"taken from the archive: iteration (\d+)", said)[1]) >= last
    assert result["digest"] == fit[1]["digest"]
    assert not allocation.scratch()


def test_a_run_that_slurm_gives_no_notice_takes_one_from_the_limit(allocation, tmp_path):
    run = ArchivedRun(write_endless_job(tmp_path / "endless"), tmp_path)
    allocation.resize(1)
    allocation.show([1])
    (limit := tmp_path / "limit").write_text(f"{time.time() + 10:.0f}")
    process = run.start("--slurm", nodes=None)
    try:
        wait_until(lambda: process.poll() is not None or time.time() > int(limit.read_text()) + 60)
    finally:
        process.kill()
    assert "the allocation ends in" in finish(process, 143).stderr


def test_a_default_of_srun_does_not_contradict_its_options(job, allocation, tmp_path):
    allocation.resize(1)
    allocation.set("SLURM_EXACT", "1")
    adhex("run", job, "--slurm", "--out", tmp_path / "out")


@pytest.mark.parametrize("machines", [2, 3])
def test_it_outlives_a_node(fit, allocation, tmp_path, machines):
    run = ArchivedRun(fit[0], tmp_path)
    process = allocation.start(run, machines)
    os.kill(children(tasks_of(process)[0])[0], signal.SIGKILL)
    assert "127.0.0.1: its node has ended" in finish(process).stderr
    assert read_result(run.out)["digest"] == fit[1]["digest"]
    assert not allocation.scratch()


def test_python_outlives_a_machine_that_falls_silent(fit, allocation, tmp_path):
    run = ArchivedRun(fit[0], tmp_path)
    allocation.resize(2)
    code = f"adhex.run('{run.job}', slurm=True, archive='{run.archive}')"
    process = start_python(f"{code}.save('{run.out}')")
    run.wait_for(process, lambda entry: entry.evaluations >= 2)
    task = tasks_of(process)[1]
    silent = [*children(task), task]
    try:
        for pid in silent:
            os.kill(pid, signal.SIGSTOP)
        assert "only 127.0.0.1 is left" in finish(process).stderr
    finally:
        for pid in silent:
            os.kill(pid, signal.SIGKILL)
    assert read_result(run.out)["digest"] == fit[1]["digest"]


def test_nodes_keep_to_their_share_and_go_with_a_killed_command(fit, allocation, tmp_path):
    allocation.set("SLURM_MEM_PER_CPU", "500")
    process = allocation.start(ArchivedRun(fit[0], tmp_path), 2)
    nodes = [children(task)[0] for task in tasks_of(process)]
    for node in nodes:
        assert f"--threads 1 --memory {400 << 20}" in " ".join(words_of(node))
        for file in "cmdline", "environ":
            assert b"PRIVATE KEY" not in Path(f"/proc/{node}/{file}").read_bytes()
    assert [folder.stat().st_mode & 0o777 for folder in allocation.scratch()] == [0o700] * 3
    process.kill()
    process.communicate()
    wait_until(lambda: not allocation.scratch())
    assert not any(Path(f"/proc/{node}").exists() for node in nodes)


@pytest.mark.parametrize(
    ("stated", "mebibytes"), [("MinMemoryNode=1.25G", 1024), ("MinMemoryCPU=500M", 400)]
)
def test_memory_is_slurms_and_not_an_inherited_variable(fit, allocation, stated, mebibytes):
    allocation.set("SLURM_MEM_PER_NODE", "100")
    allocation.show([1])
    (allocation.folder / "memory").write_text(f"   MinCPUsNode=1 {stated} MinTmpDiskNode=0\n")
    process = allocation.start(ArchivedRun(fit[0], allocation.folder), 1)
    assert str(mebibytes << 20) in words_of(children(tasks_of(process)[0])[0])
    kill_script(process)


@pytest.mark.parametrize(
    ("title", "terminal", "line", "code"),
    [
        ("7.0", "4000", '"$@"; exit', 0),
        ("7.batch", "", '"$@"; exit', 0),
        ("7.0", "4000", 'exec "$@"', 2),
        ("7.0", "", '"$@"; exit', 2),
    ],
)
def test_only_copies_of_the_program_are_refused(job, allocation, title, terminal, line, code):
    allocation.resize(1)
    allocation.set("SLURM_STEP_NUM_TASKS", "2")
    allocation.set("SLURM_PTY_PORT", terminal)
    task = ["bash", "-c", f"export SLURM_TASK_PID=$$; {line}", "-", PROGRAM, "run", job, "--slurm"]
    step = [f"slurmstepd: [{title}]", "-c", '"$@"; exit', "-", *task, "--out", job.parent / "out"]
    assert subprocess.run(step, executable="bash", check=False).returncode == code


def test_a_machine_without_scratch_is_left_out(job, allocation, tmp_path):
    allocation.resize(3)
    (tmp_path / "127.0.0.2").rmdir()
    said = adhex("run", job, "--slurm", "--out", tmp_path / "out").stderr
    assert "127.0.0.2: cannot use the temporary folder" in said
    assert "only 2 of 3 machines" in said


@pytest.mark.parametrize("slurm_knows", [True, False])
def test_a_machine_that_was_lost_earlier_is_left_out(job, allocation, tmp_path, slurm_knows):
    allocation.resize(3)
    allocation.show([1, 3] if slurm_knows else [1, 2, 3])
    (tmp_path / "127.0.0.2.off").touch()
    assert "only 2 of 3 machines" in adhex("run", job, "--slurm", "--out", tmp_path / "out").stderr
    assert not allocation.scratch()


def start_python(code: str) -> "subprocess.Popen[str]":
    return subprocess.Popen(
        [sys.executable, "-c", f"import adhex; {code}"],
        cwd=Path(pytest.importorskip("adhex").__file__).parents[1],
        stderr=subprocess.PIPE,
        text=True,
    )


@pytest.mark.parametrize(
    "waiting",
    [
        "cluster.submit(job).result()",
        "cluster.submit(job); time.sleep(600)",
        "ThreadPoolExecutor().submit(cluster.run, job, archive_every=600).result()",
        "signal.signal(15, lambda *_: sys.exit(143)); cluster.submit(job).result()",
    ],
)
def test_a_notice_archives_a_step_whoever_waits(gradient, allocation, waiting):
    run = ArchivedRun(gradient[0], allocation.folder)
    allocation.resize(2)
    process = start_python(f"""import signal, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
job, cluster = '{run.job}', adhex.Cluster(slurm=True, archive='{run.archive}')
def tell_of_a_save():
    while not any(job["saved_step"] for job in cluster.status()["jobs"]):
        time.sleep(0.01)
    print("saved", file=sys.stderr)
threading.Thread(target=tell_of_a_save, daemon=True).start()
{waiting}
""")
    assert "saved\n" in process.stderr
    before = max((entry.steps for entry in run.entries()), default=0)
    os.kill(tasks_of(process)[0], signal.SIGTERM)
    said = process.communicate(timeout=120)[1]
    assert process.returncode in {143, -signal.SIGTERM}, said
    assert run.entries()[-1].steps > before
    assert run.finish()[0]["digest"] == gradient[1]["digest"]


@pytest.mark.parametrize("fits", [True, False])
@pytest.mark.parametrize("caller", ["command", "Cluster"])
def test_new_nodes_start_after_an_outage_and_then_only_the_survivor(fit, allocation, caller, fits):
    if not fits:
        (allocation.folder / "too_small_alone").touch()
    run = ArchivedRun(fit[0], allocation.folder)
    allocation.resize(2)
    allocation.show([1, 2])
    call = f"adhex.Cluster(slurm=True, archive='{run.archive}').run('{run.job}').save('{run.out}')"
    process = start_python(call) if caller == "Cluster" else run.start("--slurm", nodes=None)
    run.wait_for(process, lambda entry: entry.evaluations >= 1)
    (outage := allocation.folder / "outage").touch()
    os.kill(children(tasks_of(process)[1])[0], signal.SIGKILL)
    wait_until(lambda: not outage.exists() or process.poll() is not None)
    reached = run.entries()[-1].evaluations
    run.wait_for(process, lambda entry: entry.evaluations > reached)
    os.kill(children(tasks_of(process)[1])[0], signal.SIGKILL)
    said = finish(process).stderr
    assert "only 127.0.0.1 is left, so the job goes on there" in said
    assert ("can't run the job alone" not in said) == fits
    assert read_result(run.out)["digest"] == fit[1]["digest"]


@pytest.mark.parametrize(
    ("then", "why"),
    [
        ("cluster.run(large)", "can't run the job alone"),
        ("cluster._on_trial_until = 0; cluster.run(small)", "has been alone for long"),
        ("cluster.submit(small).wait()", "would be alone for good"),
    ],
)
def test_a_cluster_takes_its_machines_back(job, allocation, then, why):
    allocation.resize(2)
    allocation.show([1, 2])
    allocation.set("SLURM_MEM_PER_CPU", "150")
    process = start_python(f"""import sys, time
small = '{job}'
large = dict(
    kind="forward",
    grid=dict(shape=[138, 128, 60], spacing=0.25, blocks=[4, 4, 1]),
    time=dict(dt=0.03, steps=2, dense=True),
    tissue=dict(sigma_l=0.3, sigma_t=0.1),
    beat=[dict(stimulus=[dict(center=[1, 1, 1], radius=1.5, duration=2, amplitude=0.5)])],
)
cluster = adhex.Cluster(slurm=True, archive='{allocation.folder}/archive')
for _ in range(2):
    print("ready", file=sys.stderr)
    while cluster._connection.can_compute():
        time.sleep(0.05)
    cluster.run(small)
assert len(cluster.status()["nodes"]) == 1
{then}
assert len(cluster.status()["nodes"]) == 2
""")
    for _ in range(2):
        said = list(takewhile(lambda line: line != "ready\n", process.stderr))
        assert tasks_of(process), said
        os.kill(children(tasks_of(process)[1])[0], signal.SIGKILL)
    assert f"127.0.0.1 {why}, so all are tried" in finish(process).stderr


def test_an_id_names_the_same_job_after_a_loss(job, fit, allocation):
    run = ArchivedRun(fit[0], allocation.folder)
    allocation.resize(2)
    process = start_python(f"""import contextlib
with adhex.Cluster(slurm=True) as cluster:
    future = cluster.submit('{job}')
    digest = future.result().info['digest']
    with contextlib.suppress(adhex.RefusedError):
        cluster.run('{run.job}', archive='{run.archive}')
    assert str(future.id) in [line['id'] for line in cluster.results()]
    assert cluster.future(future.id).result().info['digest'] == digest
""")
    run.wait_for(process, lambda entry: entry.evaluations >= 1)
    os.kill(children(tasks_of(process)[1])[0], signal.SIGKILL)
    assert "its node has ended" in finish(process).stderr


def test_a_notice_that_comes_as_the_result_is_printed_is_passed_on(job, allocation, tmp_path):
    allocation.resize(1)
    words = "run", job, "--slurm", "--archive", tmp_path / "archive", "--out", tmp_path / "out"
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))  # Printing has to wait.
    with subprocess.Popen([PROGRAM, *words], stdout=writing) as process:
        os.close(writing)
        with os.fdopen(reading, "rb") as printed:
            wait_until((tmp_path / "out/result.json").exists)
            process.terminate()
            printed.read()
    assert process.returncode == 143
    assert "has this result already" in adhex(*words).stderr


def test_it_fails_if_srun_reaches_no_machine(job, allocation, tmp_path):
    allocation.resize(2)
    allocation.show([1, 2])
    for number in 1, 2:
        (tmp_path / f"127.0.0.{number}.off").touch()
    assert "No route" in adhex("run", job, "--slurm", "--out", tmp_path / "out", code=1).stderr


@pytest.mark.parametrize("shown", [("RUNNING", "None"), ("COMPLETING", "NonZeroExitCode")])
def test_tasks_requeue_a_job_whose_script_has_fallen_silent(fit, allocation, tmp_path, shown):
    allocation.show([1, 2])
    process = allocation.start(ArchivedRun(fit[0], tmp_path), 2)
    try:
        process.send_signal(signal.SIGSTOP)
        allocation.show([2], *shown)
        wait_until(lambda: allocation.requeued() == {"7"})
    finally:
        process.kill()
        process.communicate()


def kill_script(process: "subprocess.Popen[str]") -> None:
    """Returns once its tasks have ended."""
    tasks = [os.pidfd_open(task) for task in tasks_of(process)]
    process.kill()
    process.communicate()
    for task in tasks:
        assert select.select([task], [], [], 60)[0]
        os.close(task)


@pytest.mark.parametrize(("restarts", "requeued"), [("0", {"earlier"}), ("1", {"earlier", "7"})])
def test_each_run_of_a_job_is_requeued_once(fit, allocation, restarts, requeued):
    allocation.set("SLURM_RESTART_COUNT", restarts)
    process = allocation.start(ArchivedRun(fit[0], allocation.folder), 2)
    (allocation.folder / "requeued").write_text("earlier\n")
    allocation.show([2], "COMPLETING", "JobLaunchFailure")
    kill_script(process)
    assert allocation.requeued() == requeued


@pytest.mark.parametrize(("array", "requeued"), [("7", "7_3"), ("5", "7")])
def test_an_inherited_arrays_task_is_not_requeued(fit, allocation, array, requeued):
    allocation.set("SLURM_ARRAY_JOB_ID", array)
    allocation.set("SLURM_ARRAY_TASK_ID", "3")
    process = allocation.start(ArchivedRun(fit[0], allocation.folder), 2)
    allocation.show([2], "COMPLETING", "JobLaunchFailure")
    kill_script(process)
    assert allocation.requeued() == {requeued}


@pytest.mark.parametrize(
    ("shown", "requeued"),
    [
        (([2], "COMPLETING", "JobLaunchFailure"), {"7"}),
        (([2], "COMPLETING", "None"), set()),
        (([2], "COMPLETING", "NonZeroExitCode"), set()),
        (([1, 2], "COMPLETING", "JobLaunchFailure"), set()),
        (([1, 2], "RUNNING", "None"), set()),
    ],
)
def test_a_killed_script_is_requeued_only_for_its_machine(fit, allocation, shown, requeued):
    process = allocation.start(ArchivedRun(fit[0], allocation.folder), 2)
    allocation.show(*shown)
    kill_script(process)
    assert allocation.requeued() == requeued


@pytest.mark.parametrize(
    ("state", "array", "requeued"),
    [
        ("RUNNING", "", {"7"}),
        ("RUNNING", "7", {"7_0"}),
        ("RUNNING", "5", {"7"}),
        ("COMPLETING", "", set()),
    ],
)
def test_the_manuals_script_requeues_only_itself_and_unless_cancelled(
    allocation, state, array, requeued
):
    manual = (Path(__file__).parents[2] / "docs/slurm.md").read_text()
    script = re.search(r"```sh\n(.*?)```", manual, re.DOTALL)[1]
    allocation.show([1], state)
    allocation.set("SQUEUE_PARTITION", "another")
    if array:
        allocation.set("SLURM_ARRAY_JOB_ID", array)
        allocation.set("SLURM_ARRAY_TASK_ID", "0")
    subprocess.run(["bash", "-c", re.sub("adhex run .*", "(exit 143)", script)], check=False)
    assert allocation.requeued() == requeued


@pytest.mark.parametrize(
    ("variable", "value", "outcome"),
    [
        ("SLURM_JOB_ID", "", (2, "this is no Slurm allocation")),
        ("SLURM_STEP_NUM_TASKS", "2", (2, "leave srun out")),
        ("SLURM_JOB_NUM_NODES", "3", (1, "srun: error: Only allocated 2 nodes")),
        ("PATH", "", (1, "no srun on the PATH")),
    ],
)
def test_an_error_names_its_cause(job, allocation, variable, value, outcome):
    allocation.resize(2)
    allocation.set(variable, value)
    code, words = outcome
    assert (
        words in adhex("run", job, "--slurm", "--out", allocation.folder / "out", code=code).stderr
    )
    assert not allocation.scratch()
