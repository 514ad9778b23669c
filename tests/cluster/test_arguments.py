"""Commands read their arguments as people mean them, and edit the cluster's file safely."""

import os
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import PROGRAM, LastingCluster, adhex, adhex_json, finish, start


def test_a_number_with_leading_zeros_is_decimal(shared_cluster: LastingCluster) -> None:
    for command in "status", "remove":
        assert "no job 1000" in shared_cluster.run(command, "01000", code=2).stderr
    shared_cluster.run("results", "--after", "08")
    size = ["--shape", "016", 8, "08", "--steps", "010", "--threads", "01"]
    padded, plain = (
        adhex_json("bench", "larchmont", *words)["digest"]
        for words in (size, [str(word).lstrip("0") for word in size])
    )
    assert padded == plain


@pytest.mark.parametrize("words", ["remove 0x0a", "status 1e1", "node --memory 0x10"])
def test_other_bases_are_refused(words: str) -> None:
    assert "decimal digits" in adhex(*words.split(), code=2).stderr


def test_hosts_may_be_ipv6_addresses_without_ports(tmp_path: Path) -> None:
    made = adhex_json("cluster", "init", "--hosts", "[fd00::1],b,[fd00::3]", "--dir", tmp_path)
    assert made["nodes"] == ["ip-fd00--1", "b", "ip-fd00--3"]


def test_revocations_at_once_and_through_a_link_all_reach_the_file(tmp_path: Path) -> None:
    adhex("cluster", "init", "--hosts", "a", "--dir", tmp_path)
    file, link = tmp_path / "cluster.toml", tmp_path / "link.toml"
    link.symlink_to(file)
    file.chmod(0o640)
    if os.geteuid() == 0:
        os.chown(file, 1234, 1234)
    before = file.stat()
    names = {f"user{number}" for number in range(16)}
    for process in [start("user", "revoke", name, "--cluster", link) for name in names]:
        finish(process)
    assert set(tomllib.loads(file.read_text())["revoked_users"]) == names
    assert (file.stat().st_uid, file.stat().st_mode) == (before.st_uid, before.st_mode)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_the_files_owner_revokes_though_its_group_is_anothers(tmp_path: Path) -> None:
    adhex("cluster", "init", "--hosts", "127.0.0.1", "--dir", tmp_path)
    os.chown(tmp_path / "cluster.toml", -1, 65534)
    as_owner = ["setpriv", "--bounding-set=-chown", "--inh-caps=-chown", PROGRAM]
    subprocess.run(
        [*as_owner, "user", "revoke", "ana", "--cluster", tmp_path / "cluster.toml"], check=True
    )
    assert tomllib.loads((tmp_path / "cluster.toml").read_text())["revoked_users"] == ["ana"]
