"""A lasting cluster's records outlast its nodes and their disks, through the real program."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import (
    LastingCluster,
    adhex_json,
    finish,
    lasting_cluster,
    start,
    wait_until,
    write_endless_job,
    write_job,
)


def cut_power(cluster: LastingCluster, emptied: list[str]) -> None:
    """Kills all nodes, and restarts them, some with empty disks."""
    cluster.cut_power()
    for node in emptied:
        shutil.rmtree(cluster.data(node))
    for node in cluster.nodes:
        cluster.restart(node)


def has_ended(pid: int) -> bool:
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_a_result_outlasts_a_power_cut_and_an_empty_disk(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    cut_power(cluster, emptied=["n0"])
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


def test_a_keeper_whose_small_files_were_cut_short_returns_unattended(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    cluster.cut_power()
    for name in "identity", "records/identity":
        (cluster.data("n1") / name).write_bytes(b"")
    for node in cluster.nodes:
        cluster.restart(node)
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


def test_one_identity_that_cannot_be_read_stops_no_node(cluster: LastingCluster, job: Path) -> None:
    cluster.cut_power()
    for node, name in ("n0", "identity"), ("n1", "identity-again"):
        (cluster.data(node) / name).unlink()
        (cluster.data(node) / name).mkdir()  # It can be neither read nor replaced.
    for node in cluster.nodes:
        cluster.restart(node)
    assert cluster.submit(job)


def test_one_flipped_bit_may_spell_another_nodes_name(cluster: LastingCluster, job: Path) -> None:
    cluster.cut_power()
    file = cluster.data("n1") / "identity"
    sound = file.read_text()
    file.write_text(sound.replace("node n1", "node n0"))
    for node in cluster.nodes:
        cluster.restart(node)
    assert cluster.submit(job)
    assert file.read_text() == sound


def test_two_empty_disks_stop_the_cluster_until_the_loss_is_accepted(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    refused = cluster.run("records", "accept-loss", "--data", cluster.data("n2"), code=1)
    assert "no loss to accept" in refused.stderr

    cut_power(cluster, emptied=["n0", "n1"])
    wait_until(lambda: "too much is lost" in cluster.run("status", "--timeout", 3, code=1).stderr)
    cluster.run("records", "accept-loss", "--data", cluster.data("n2"))
    assert cluster.result(cluster.submit(job), tmp_path / "after")["digest"] == digest


def test_a_backup_brings_back_the_queues_of_its_time(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    first = cluster.submit(job)
    digest = cluster.result(first, tmp_path / "before")["digest"]
    backup = tmp_path / "backup"
    assert cluster.json("records", "backup", backup, "--data", cluster.data("n0"))["records"] > 0
    cluster.result(cluster.submit(job), tmp_path / "second")

    cluster.run("records", "restore", backup, "--data", cluster.data("n1"))
    wait_until(lambda: len(cluster.run("results", "--json").stdout.splitlines()) == 1)
    assert cluster.result(first, tmp_path / "after")["digest"] == digest


def test_a_restore_lists_what_it_forgets_and_can_be_undone(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    node = ("--data", cluster.data("n1"))
    cluster.run("records", "backup", tmp_path / "backup", *node)
    kept, removed = cluster.submit(job), cluster.submit(job)
    digest = cluster.result(kept, tmp_path / "before")["digest"]
    cluster.result(removed, tmp_path / "removed")

    restored = cluster.json("records", "restore", tmp_path / "backup", *node)
    assert [entry["id"] for entry in restored["forgotten"]] == [kept, removed]
    wait_until(lambda: cluster.json("status")["forgotten"] == [kept, removed])

    def pieces_of(id: int) -> list[Path]:
        folders = [cluster.data(name) for name in ("n0", "n1", "n2")]
        return [file for data in folders for file in data.glob(f"pieces-*/precious-{id}-*")]

    assert pieces_of(removed)
    cluster.run("remove", removed)
    wait_until(lambda: not pieces_of(removed))
    assert pieces_of(kept)
    assert cluster.json("status")["forgotten"] == [kept]

    cluster.run("records", "restore", restored["set_aside"], *node)
    assert cluster.result(kept, tmp_path / "after")["digest"] == digest


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_what_root_hands_to_a_node_gets_the_owner_of_its_folder(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    records = cluster.data("n0") / "records"
    os.chown(records, 65534, 65534)
    cluster.run("records", "backup", tmp_path / "backup", "--data", records.parent)
    cluster.run("records", "restore", tmp_path / "backup", "--data", records.parent)
    assert {(records / name).stat().st_uid for name in ("backup", "order-taken")} == {65534}


def test_no_job_after_a_restore_is_taken_for_a_forgotten_one(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    other = write_job(tmp_path / "other", seed=1)
    digest = adhex_json("run", other, "--out", tmp_path / "alone", "--threads", 1)["digest"]
    cluster.run("records", "backup", tmp_path / "backup", "--data", cluster.data("n0"))
    used = set()
    for turn in range(2):
        used.add(forgotten := cluster.submit(job))
        cluster.result(forgotten, tmp_path / f"forgotten{turn}")
        cluster.run("records", "restore", tmp_path / "backup", "--data", cluster.data("n1"))
        wait_until(lambda: not cluster.run("results", "--json").stdout)
        later = cluster.submit(other)
        assert cluster.result(later, tmp_path / f"later{turn}")["digest"] == digest
        assert later not in used
        used.add(later)


def test_a_job_that_has_ended_since_a_backup_runs_again(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    job_id = cluster.submit(write_endless_job(tmp_path / "endless"))

    def status() -> dict[str, object]:
        return dict(cluster.json("status", job_id))

    wait_until(lambda: status()["step"])
    cluster.run("records", "backup", tmp_path / "backup", "--data", cluster.data("n0"))
    cluster.run("cancel", job_id)
    cluster.run("records", "restore", tmp_path / "backup", "--data", cluster.data("n1"))
    wait_until(lambda: status()["state"] == "running")
    step = status()["step"]
    wait_until(lambda: status()["step"] != step)


@pytest.mark.parametrize("replaced", [False, True])
def test_a_node_ends_once_its_folder_is_no_longer_there(
    cluster: LastingCluster, tmp_path: Path, replaced: bool
) -> None:
    data, pid = cluster.data("n0"), cluster.pid("n0")
    cluster.signal("n0", signal.SIGSTOP)
    data.rename(tmp_path / "moved")
    if replaced:
        data.mkdir()
        (data / ".lock").touch()
    cluster.signal("n0", signal.SIGCONT)
    wait_until(lambda: "so this node ends" in (data.parent / "log").read_text())
    wait_until(lambda: has_ended(pid))
    assert not (data / "records").exists()
    assert data.exists() == replaced


def begin_restore(cluster: LastingCluster, backup: Path) -> "subprocess.Popen[str]":
    """Returns once the order waits for n0, which must be paused."""
    command = start("records", "restore", backup, "--data", cluster.data("n0"))
    wait_until((cluster.data("n0") / "records/order").exists)
    return command


def test_an_order_ends_with_its_command(job: Path, tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        cluster.run("records", "backup", tmp_path / "backup", "--data", cluster.data("n0"))
        job_id = cluster.submit(job)
        cluster.signal("n0", signal.SIGSTOP)
        command = begin_restore(cluster, tmp_path / "backup")
        command.kill()
        command.communicate()
        cluster.signal("n0", signal.SIGCONT)
        log = cluster.data("n0").parent / "log"
        wait_until(lambda: "the order's command has ended" in log.read_text())
        assert cluster.json("status", job_id)["id"] == job_id


def test_a_second_restore_is_refused_and_changes_nothing(job: Path, tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        node = ("--data", cluster.data("n0"))
        cluster.run("records", "backup", tmp_path / "empty", *node)
        job_id = cluster.submit(job)
        cluster.run("records", "backup", tmp_path / "backup", *node)
        cluster.signal("n0", signal.SIGSTOP)
        first = begin_restore(cluster, tmp_path / "backup")
        first.send_signal(signal.SIGSTOP)
        second = cluster.run("records", "restore", tmp_path / "empty", *node, code=1)
        cluster.signal("n0", signal.SIGCONT)
        wait_until((cluster.data("n0") / "records/answer").exists)
        first.send_signal(signal.SIGCONT)
        finish(first)
        assert "under way" in second.stderr
        assert cluster.json("status", job_id)["id"] == job_id
