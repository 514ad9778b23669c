"""`run --slurm`, with a stand-in for srun. The cases in bugs/cases/slurm use a real Slurm."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from archives import ArchivedRun
from harness import adhex, finish, read_result, wait_until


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
    code = f"import adhex; adhex.run('{run.job}', slurm=True, archive='{run.archive}')"
    process = subprocess.Popen(
        [sys.executable, "-c", f"{code}.save('{run.out}')"],
        cwd=Path(pytest.importorskip("adhex").__file__).parents[1],
        stderr=subprocess.PIPE,
        text=True,
    )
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


def test_a_machine_without_scratch_is_left_out(job, allocation, tmp_path):
    allocation.resize(3)
    (tmp_path / "127.0.0.2").rmdir()
    said = adhex("run", job, "--slurm", "--out", tmp_path / "out").stderr
    assert "127.0.0.2: cannot use the temporary folder" in said
    assert "only 2 of 3 machines" in said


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
