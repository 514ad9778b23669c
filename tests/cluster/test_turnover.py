"""Machines come and go, and the cluster's first file must go on working."""

import json
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import (
    PATIENCE,
    PROGRAM,
    LastingCluster,
    adhex,
    adhex_json,
    lasting_cluster,
    wait_until,
)


@pytest.fixture
def start_node(tmp_path):
    """Starts a node with nothing but the cluster's file and a folder."""
    with ExitStack() as stack:

        def start(file, folder, *more, machine=()):
            command = [PROGRAM, "node", "--cluster", file, "--data", tmp_path / folder, *more]
            log = stack.enter_context((tmp_path / f"{folder}.log").open("a"))
            process = stack.enter_context(
                subprocess.Popen([*machine, *command, "--threads", "1"], stderr=log)
            )
            stack.callback(process.terminate)
            return process

        yield start


def names_up(cluster):
    return {node["name"] for node in cluster.json("status")["nodes"] if node["state"] == "up"}


@pytest.mark.parametrize("way", ["archive", "dns"])
def test_the_first_file_finds_a_cluster_that_its_nodes_have_left(way, start_node, job, tmp_path):
    more = ("--archive", tmp_path / "archive") if way == "archive" else ()
    with lasting_cluster(tmp_path / "c", 3, more=more) as cluster:
        adhex("user", "add", "ada", "--cluster", cluster.file, "--out", tmp_path / "ada.toml")
        made = cluster.submit(job, "--queue", "shared")
        digest = cluster.result(made, tmp_path / "before")["digest"]
        newcomers = [start_node(cluster.file, folder) for folder in "def"]
        wait_until(lambda: cluster.count_up() == 6)
        for node in cluster.nodes:
            cluster.run("cluster", "drain", node)
        for node in cluster.nodes:
            wait_until(lambda node=node: "drained" in (cluster.member(node)["note"] or ""))
        names = names_up(cluster)
        port = cluster.member(min(names))["address"].split(":")[1]
    for file in (cluster.file, tmp_path / "ada.toml") if way == "dns" else ():
        file.write_text(f'dns = "localhost:{port}"\n' + file.read_text())

    as_ada = "--cluster", tmp_path / "ada.toml"
    assert adhex_json("result", made, "--out", tmp_path / "after", *as_ada)["digest"] == digest
    latest = start_node(cluster.file, "g")
    (name,) = wait_until(lambda: names_up(cluster) - names)
    latest.terminate()
    latest.wait()
    wait_until(lambda: cluster.member(name)["state"] == "down")
    start_node(cluster.file, "g")
    assert wait_until(lambda: names_up(cluster) - names) == {name}
    assert all(process.poll() is None for process in newcomers)


@pytest.mark.parametrize("name", [(), ("--name", "n0")])
def test_a_listed_address_starts_no_second_cluster(name, start_node, job, tmp_path):
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        listed = cluster.member("n0")["address"]
        with lasting_cluster(tmp_path / "ports", 1) as borrowed:
            moved = borrowed.member("n0")["address"]
        cluster.submit(job)
    cluster.file.write_text(f'dns = "{moved}"\n' + cluster.file.read_text())
    shutil.move(cluster.data("n0"), tmp_path / "moved")
    start_node(cluster.file, "moved", "--address", moved)
    wait_until(lambda: cluster.member("n0")["address"] == moved)
    start_node(cluster.file, "empty", "--address", listed, *name)
    log = tmp_path / "empty.log"
    wait_until(
        lambda: (
            any(words in log.read_text() for words in ("waits until", "founding"))
            or cluster.count_up() == 2
        )
    )
    assert "founding" not in log.read_text()
    cluster.run("status", 1)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_a_namesake_waits_on_while_its_cluster_is_stopped(host, start_node, tmp_path):
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        listed = cluster.member("n0")["address"].replace("127.0.0.1", host)
        with lasting_cluster(tmp_path / "ports", 1) as borrowed:
            moved = borrowed.member("n0")["address"]
    cluster.file.write_text(f'dns = "{moved}"\n' + cluster.file.read_text())
    shutil.move(cluster.data("n0"), tmp_path / "moved")
    heir = start_node(cluster.file, "moved", "--address", moved)
    wait_until(lambda: cluster.member("n0")["address"] == moved)
    log = tmp_path / "empty.log"
    for starts in (1, 2):
        node = start_node(cluster.file, "empty", "--address", listed, "--name", "n0")
        wait_until(
            lambda n=starts: (
                (said := log.read_text()).count("waits until") == n or "founding" in said
            )
        )
        for process in heir, node:
            process.terminate()
            process.wait()
        assert "founding" not in log.read_text()


def test_a_flipped_bit_in_a_folders_name_is_outvoted(cluster, start_node, tmp_path):
    cluster.signal("n2")
    wait_until(lambda: cluster.member("n2")["state"] == "down")
    shutil.move(cluster.data("n2"), tmp_path / "moved")
    identity = tmp_path / "moved/identity"
    sound = identity.read_text()
    identity.write_text(sound.replace("n2", "n0"))
    node = start_node(cluster.file, "moved")
    wait_until(lambda: node.poll() is not None or cluster.member("n2")["state"] == "up")
    assert node.poll() is None
    assert identity.read_text() == sound


@pytest.fixture
def small_disk(tmp_path):
    """The data folder of a cluster's only node, on a disk of 170 MiB."""
    disk = f'mount -t tmpfs -o size=170m none {tmp_path}/data && exec "$@"'
    machine = ["unshare", "--map-root-user", "--mount", "sh", "-c", disk, "sh"]
    (tmp_path / "data").mkdir()
    if subprocess.run([*machine, "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        cluster.cut_power()
        node = [PROGRAM, "node", "--cluster", cluster.file, "--name", "n0", "--threads", "1"]
        with subprocess.Popen([*machine, *node, "--data", tmp_path / "data"]) as process:
            try:
                wait_until(lambda: cluster.count_up() == 1)
                yield Path(f"/proc/{process.pid}/root{tmp_path}/data")
            finally:
                process.terminate()


def test_a_keeper_that_starts_with_little_room_still_holds_its_reserve(small_disk):
    wait_until(lambda: shutil.disk_usage(small_disk).used >= 128_000_000)


def test_a_keepers_database_grows_on_a_disk_that_another_program_has_filled(small_disk):
    (database,) = small_disk.glob("records/member-*/member/snap/db")
    wait_until(lambda: database.stat().st_blocks * 512 > database.stat().st_size + 2**20)
    with pytest.raises(OSError, match="No space"), open(small_disk / "filler", "wb", 0) as filler:
        while True:
            filler.write(bytes(1 << 16))
    size = database.stat().st_size
    wait_until(lambda: database.stat().st_size > size + 8192)


def test_a_listed_nodes_folder_gives_its_name_unless_that_is_damaged(cluster, start_node, tmp_path):
    cluster.signal("n2")
    wait_until(lambda: cluster.member("n2")["state"] == "down")
    shutil.move(cluster.data("n2"), tmp_path / "moved")
    (tmp_path / "moved/identity-third").unlink()  # Release 0.4.0 wrote none.
    identity = tmp_path / "moved/identity"
    identity.write_text(identity.read_text().replace("n2", "n0"))
    assert "give --name" in cluster.run("node", "--data", identity.parent, code=2).stderr
    identity.unlink()
    start_node(cluster.file, "moved")
    wait_until(lambda: cluster.member("n2")["state"] == "up")


def test_a_stranger_takes_a_listed_address_only_in_a_running_cluster(start_node, tmp_path):
    with lasting_cluster(tmp_path / "running", 4) as cluster:
        stranger = ["--name", "stranger", "--address", cluster.member("n0")["address"]]
        cluster.signal("n0")
        wait_until(lambda: cluster.member("n0")["state"] == "down")
        process = start_node(cluster.file, "joins", *stranger)
        wait_until(lambda: "stranger" in names_up(cluster))
        process.terminate()
        process.wait()
    made = adhex_json("cluster", "init", "--hosts", stranger[-1], "--dir", tmp_path / "new")
    data = tmp_path / "refused"
    said = LastingCluster(tmp_path / "new").run("node", "--data", data, *stranger, code=2)
    assert f"give --name {made['nodes'][0]}" in said.stderr
    assert not data.exists()


def test_a_stranger_is_refused_at_a_listed_address_that_it_found_itself(tmp_path):
    network = 'ip link set lo up && ip address add 10.9.0.1/24 dev lo && exec "$@"'
    machine = ["unshare", "--map-root-user", "--net", "sh", "-c", network, "sh"]
    if subprocess.run([*machine, "true"]).returncode != 0:
        pytest.skip("needs a network namespace")
    made = adhex_json("cluster", "init", "--hosts", "10.9.0.1:7400", "--dir", tmp_path / "new")
    node = [PROGRAM, "node", "--cluster", LastingCluster(tmp_path / "new").file]
    command = [*machine, *node, "--data", tmp_path / "data", "--name", "stranger"]
    said = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert said.returncode == 2
    assert f"give --name {made['nodes'][0]}" in said.stderr


@pytest.fixture
def machine(tmp_path):
    """The words that run a command as if on another machine."""
    (tmp_path / "id").write_text("another installation\n")
    swap = f'mount --bind "{tmp_path}/id" /etc/machine-id && exec "$@"'
    machine = ["unshare", "--map-root-user", "--mount", "sh", "-c", swap, "sh"]
    if subprocess.run([*machine, "true"]).returncode != 0:
        pytest.skip("needs a mount namespace")
    return machine


def test_a_folder_that_has_had_a_seat_fills_it_on_another_machine(
    start_node, machine, job, tmp_path
):
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        made = cluster.submit(job)
    shutil.rmtree(cluster.data("n0") / "records")
    for name in "n0", "n1", "n2":
        start_node(cluster.file, cluster.data(name), machine=machine)
    cluster.result(made, tmp_path / "out")


def test_another_machine_fills_a_keepers_seat_only_by_its_name(start_node, machine, job, tmp_path):
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        made = cluster.submit(job)
        address = cluster.member("n0")["address"]
    for name in "n1", "n2":
        start_node(cluster.file, cluster.data(name))
    log = tmp_path / "new.log"
    for _ in range(2):  # The second time, its folder has the name.
        nameless = start_node(cluster.file, "new", "--address", address, machine=machine)
        wait_until(lambda: "generation" in log.read_text() or asks_for_n0(cluster))
        assert all(asks_for_n0(cluster) for _ in range(3))
        nameless.terminate()
        nameless.wait()
    start_node(cluster.file, "new", "--name", "n0", machine=machine)
    cluster.result(made, tmp_path / "out")


def asks_for_n0(cluster):
    command = [PROGRAM, "status", "--cluster", cluster.file, "--timeout", "2"]
    said = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE).stderr
    return "wait for n0. Another machine" in " ".join(said.split())


def test_a_node_that_names_itself_at_a_listed_address_needs_no_leader(start_node, tmp_path):
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        address = cluster.member("n2")["address"]
    (tmp_path / "later").mkdir(mode=0o700)
    (tmp_path / "later/namesake").write_text("127.0.0.1:1")  # It has found that n2 has moved.
    process = start_node(cluster.file, "later", "--address", address)
    wait_until(lambda: (tmp_path / "later/identity").exists() or process.poll() is not None)
    assert (tmp_path / "later/identity").read_text().split()[1] != "n2"


def test_commands_take_the_long_ids_that_follow_a_restart(job, tmp_path):
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        assert cluster.submit(job) == "1"
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        first, second = cluster.submit(job), cluster.submit(job)
        assert (len(first), int(second)) == (15, int(first) + 1)
        result = cluster.result(second, tmp_path / "out")
        assert (result["id"], result["sequence"]) == (second, int(second))

        def listed(*more):
            return [line.split()[0] for line in cluster.run("results", *more).stdout.splitlines()]

        assert listed() == ["1", first, second]
        assert listed("--after", first) == [second]
        assert "skipped at a restart" in cluster.run("status", 2, code=2).stderr
        cluster.run("remove", first)
        assert listed() == ["1", second]
        assert cluster.json("status")["forgotten"] == []


def test_an_operators_file_can_be_revoked_and_replaced(tmp_path):
    with lasting_cluster(tmp_path / "ports", 1) as borrowed:
        address = borrowed.member("n0")["address"]
    made = adhex_json("cluster", "init", "--hosts", address, "--dir", tmp_path / "c")
    cluster = LastingCluster(tmp_path / "c")
    cluster.run("user", "revoke", "operator")
    cluster.run("user", "add", "olga", "--operator", "--out", tmp_path / "olga.toml")
    command = [PROGRAM, "node", "--cluster", cluster.file, "--data", tmp_path / "data"]
    with subprocess.Popen([*command, "--address", address], stderr=subprocess.DEVNULL) as node:
        try:
            assert wait_until(lambda: names_up(cluster)) == set(made["nodes"])
            assert "revoked" in adhex("status", "--cluster", made["client"], code=1).stderr
            drain = "cluster", "drain", made["nodes"][0], "--json"
            drained = json.loads(adhex(*drain, "--cluster", tmp_path / "olga.toml").stdout)
            assert drained["nodes"][0]["state"] == "draining"
        finally:
            node.terminate()
