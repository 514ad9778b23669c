"""Starting and stopping nodes, and what they leave behind."""

import os
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import (
    LastingCluster,
    adhex,
    adhex_json,
    finish,
    lasting_cluster,
    start,
    wait_until,
    write_job,
)


def processes_naming(folder: Path) -> list[int]:
    """The processes that have a path below `folder` among their arguments."""
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            if f"{folder}/".encode() in (entry / "cmdline").read_bytes():
                found.append(int(entry.name))
        except OSError:
            continue
    return found


def pid_file(cluster: LastingCluster, node: str) -> Path:
    return cluster.folder / "nodes" / node / "pid"


def test_down_ends_every_process_even_a_paused_one(cluster: LastingCluster) -> None:
    assert len(processes_naming(cluster.folder)) >= len(cluster.nodes)
    cluster.signal("n1", signal.SIGSTOP)
    assert adhex_json("cluster", "down", "--dir", cluster.folder) == {"stopped": 3}
    assert processes_naming(cluster.folder) == []


def test_down_spares_a_stranger_with_a_nodes_old_pid(cluster: LastingCluster) -> None:
    cluster.signal("n2")
    with subprocess.Popen(["sleep", "600"]) as stranger:
        pid_file(cluster, "n2").write_text(f"{stranger.pid}\n")
        adhex("cluster", "down", "--dir", cluster.folder)
        assert stranger.poll() is None
        stranger.kill()


def test_up_again_keeps_results(cluster: LastingCluster, job: Path, tmp_path: Path) -> None:
    job_id = cluster.submit(job)
    before = cluster.result(job_id, tmp_path / "before")
    adhex("cluster", "down", "--dir", cluster.folder)
    adhex("cluster", "up", "--dir", cluster.folder)
    assert cluster.result(job_id, tmp_path / "after")["digest"] == before["digest"]


def test_up_starts_only_what_is_not_running(cluster: LastingCluster) -> None:
    kept, killed = (pid_file(cluster, node).read_text() for node in ("n0", "n1"))
    cluster.signal("n1")
    wait_until(lambda: int(killed) not in processes_naming(cluster.folder))
    adhex("cluster", "up", "--dir", cluster.folder)
    assert pid_file(cluster, "n0").read_text() == kept
    assert int(pid_file(cluster, "n1").read_text()) in processes_naming(cluster.folder)
    other_size = adhex("cluster", "up", "--nodes", 4, "--dir", cluster.folder, code=2)
    assert "3 nodes" in other_size.stderr


def test_an_added_node_joins(cluster: LastingCluster) -> None:
    assert adhex_json("cluster", "add-node", "--dir", cluster.folder) == {"started": "n3"}
    wait_until(lambda: "n3" in cluster.run("status").stdout)


def test_a_data_folder_serves_one_node_only(cluster: LastingCluster) -> None:
    data = cluster.folder / "nodes/n0/data"
    assert "is using" in cluster.run("node", "--name", "n1", "--data", data, code=1).stderr
    adhex("cluster", "down", "--dir", cluster.folder)
    assert "node n0" in cluster.run("node", "--name", "n1", "--data", data, code=2).stderr


def test_an_unlisted_node_joins_by_its_address(cluster: LastingCluster, tmp_path: Path) -> None:
    node = ["node", "--cluster", cluster.file, "--name", "extra", "--data", tmp_path / "extra"]
    # Another loopback address, so that the ports of a running node are known to be free on it.
    taken = tomllib.loads(cluster.file.read_text())["nodes"][0]["address"]
    extra = start(*node, "--threads", 1, "--address", taken.replace("127.0.0.1", "127.0.0.2"))
    try:
        wait_until(lambda: "extra" in cluster.run("status").stdout)
    finally:
        extra.terminate()
        finish(extra)


def test_init_names_nodes_after_hosts_and_never_overwrites(tmp_path: Path) -> None:
    init = ["cluster", "init", "--dir", tmp_path, "--hosts"]
    assert "two nodes" in adhex(*init, "a.example,a.example", code=2).stderr
    made = adhex_json(*init, "a.example,a.example:7500,b.example,c.example")
    assert made["nodes"] == ["a.example", "a.example-7500", "b.example", "c.example"]
    assert made["keepers"] == ["a.example", "b.example", "c.example"]
    text = (tmp_path / "cluster.toml").read_text()
    assert tomllib.loads(text)["rehearsal"] is False
    adhex(*init, "d.example", code=2)
    assert (tmp_path / "cluster.toml").read_text() == text


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGINT, signal.SIGHUP])
def test_a_run_that_is_killed_leaves_no_process_and_no_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, number: int
) -> None:
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    job = write_job(tmp_path / "job", steps=5_000_000, kind="forward")
    with start("run", job, "--out", tmp_path / "out", "--nodes", 3, "--threads", 1) as run:
        try:
            wait_until(lambda: any(scratch.glob("*/nodes/*/data/*/*")))
            paused, _, _ = processes_naming(scratch)
            os.kill(paused, signal.SIGSTOP)
        finally:
            os.killpg(run.pid, number)
        wait_until(lambda: not processes_naming(scratch) and not any(scratch.iterdir()))


def test_a_run_that_is_interrupted_as_it_starts_leaves_no_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    job = write_job(tmp_path / "job", steps=5_000_000, kind="forward")
    for _ in range(5):
        with start("run", job, "--out", tmp_path / "out", "--nodes", 3, "--threads", 1) as run:
            while run.poll() is None and not any(scratch.iterdir()):
                pass
            run.terminate()
        wait_until(lambda: not processes_naming(scratch) and not any(scratch.iterdir()))


@pytest.mark.parametrize(("name", "size"), [("threads", "1"), ("memory", "1GiB")])
def test_cluster_up_overwrites_no_file_of_the_user(tmp_path: Path, name: str, size: str) -> None:
    (tmp_path / name).write_text("3 ideas\n")
    failure = adhex_json("cluster", "up", "--dir", tmp_path, f"--{name}", size, code=2)
    assert "would be overwritten" in failure["error"]
    assert (tmp_path / name).read_text() == "3 ideas\n"


def test_a_client_passes_over_a_node_of_another_cluster(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    def first_address(file: Path) -> str:
        return str(tomllib.loads(file.read_text())["nodes"][0]["address"])

    with lasting_cluster(tmp_path / "other", nodes=1) as other:
        ours, theirs = first_address(cluster.file), first_address(other.file)
        (tmp_path / "stale.toml").write_text(cluster.file.read_text().replace(ours, theirs))
        for _ in range(20):
            adhex("status", "--cluster", tmp_path / "stale.toml")
