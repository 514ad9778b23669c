"""Credentials, and what a node does with a client that breaks the rules."""

import signal
import socket
import ssl
import stat
import struct
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from harness import LastingCluster, adhex, finish, lasting_cluster, start

HELLO, MESSAGE, REQUEST, REPLY, FAILURE = range(5)
JOBS, PIECES = range(2)
HEADER = struct.Struct("<BBI")
CONNECTIONS_PER_USER = 256


def read(file: Path) -> dict[str, Any]:
    return tomllib.loads(file.read_text())


def first_port(file: Path) -> int:
    return int(read(file)["nodes"][0]["address"].rpartition(":")[2])


def context_of(file: Path | None) -> ssl.SSLContext:
    """Shows a researcher's certificate, or none, and takes any server's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if file is not None:
        user = read(file)["user"]
        pem = file.with_suffix(".pem")
        pem.write_text(user["certificate"] + user["key"])
        context.load_cert_chain(pem)
    return context


@contextmanager
def connect(context: ssl.SSLContext, port: int) -> Iterator[ssl.SSLSocket]:
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 60)) as stream:
        yield stream


def receive(stream: ssl.SSLSocket) -> tuple[int, bytes]:
    kind, _, size = HEADER.unpack(stream.recv(HEADER.size))
    return kind, stream.recv(size)


@contextmanager
def greeted(file: Path) -> Iterator[ssl.SSLSocket]:
    """A connection on which the node's hello has been returned to it."""
    with connect(context_of(file), first_port(file)) as stream:
        kind, versions = receive(stream)
        assert kind == HELLO
        stream.sendall(HEADER.pack(HELLO, 0, len(versions)) + versions)
        yield stream


def complaint(stream: ssl.SSLSocket) -> str:
    """Why the node closed the connection."""
    kind, text = receive(stream)
    assert kind == FAILURE
    return text.decode()


@pytest.fixture
def researcher(shared_cluster: LastingCluster, tmp_path: Path) -> Path:
    file = tmp_path / "researcher.toml"
    shared_cluster.run("user", "add", tmp_path.name, "--out", file)
    return file


def test_only_the_owner_can_read_a_key(shared_cluster: LastingCluster, researcher: Path) -> None:
    small = [p for p in shared_cluster.folder.rglob("*") if p.is_file() and p.stat().st_size < 1e5]
    keys = [path for path in [researcher, *small] if b"PRIVATE KEY" in path.read_bytes()]
    assert {researcher, shared_cluster.file} < set(keys)
    assert {stat.S_IMODE(path.stat().st_mode) for path in keys} == {0o600}


def test_a_local_cluster_listens_on_loopback_only(shared_cluster: LastingCluster) -> None:
    first = first_port(shared_cluster.file)
    tables = [Path("/proc/net", name) for name in ("tcp", "tcp6")]
    rows = [row.split() for t in tables if t.exists() for row in t.read_text().splitlines()[1:]]
    listening = [row[1].split(":") for row in rows if row[3] == "0A"]
    hosts = [host for host, port in listening if first <= int(port, 16) < first + 3]
    assert hosts == ["0100007F"] * 3


def test_a_researcher_can_call_but_not_run_a_node_or_add_users(
    researcher: Path, tmp_path: Path
) -> None:
    adhex("status", "--cluster", researcher)
    for command in (["node", "--name", "n0", "--data"], ["user", "add", "friend", "--out"]):
        refused = adhex(*command, tmp_path / "made", "--cluster", researcher, code=2)
        assert "researcher's cluster file" in refused.stderr
        assert not (tmp_path / "made").exists()


@pytest.mark.parametrize("channel", range(6))
def test_a_researcher_cannot_use_a_channel(researcher: Path, channel: int) -> None:
    with greeted(researcher) as stream:
        stream.sendall(HEADER.pack(MESSAGE, channel, 1) + b"x")
        assert "can't act as a node" in complaint(stream)


@pytest.mark.parametrize(("service", "size"), [(JOBS, 6 << 20), (PIECES, 2**32 - 1)])
def test_an_oversized_request_is_refused_on_its_header(
    researcher: Path, service: int, size: int
) -> None:
    with greeted(researcher) as stream:
        stream.sendall(HEADER.pack(REQUEST, service, size))
        assert "over the limit" in complaint(stream)
    adhex("status", "--cluster", researcher)


def test_another_version_is_refused_by_name(researcher: Path) -> None:
    with connect(context_of(researcher), first_port(researcher)) as stream:
        versions = receive(stream)[1] + b"9"
        stream.sendall(HEADER.pack(HELLO, 0, len(versions)) + versions)
        assert versions.decode() in complaint(stream)


def context_of_an_old_node(shared_cluster: LastingCluster, tmp_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority = read(shared_cluster.file)["authority"]
    (tmp_path / "ca.pem").write_text(authority["certificate"] + authority["key"])
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /OU=node/CN=old"
    files = "-config /dev/null -CA ca.pem -CAkey ca.pem -keyout old.key -out old.pem"
    subprocess.run(["openssl", *request.split(), *files.split()], cwd=tmp_path, check=True)
    context.load_cert_chain(tmp_path / "old.pem", tmp_path / "old.key")
    return context


@pytest.mark.parametrize(("kind", "text"), [(HELLO, b"protocol 1"), (FAILURE, b"an unknown role")])
def test_a_client_passes_over_a_node_of_another_version(
    kind: int, text: bytes, shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    context = context_of_an_old_node(shared_cluster, tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as old:
        ours, theirs = first_port(shared_cluster.file), old.getsockname()[1]
        file = tmp_path / "mixed.toml"
        file.write_text(shared_cluster.file.read_text().replace(f':{ours}"', f':{theirs}"'))
        command = start("status", "--cluster", file)
        # On a loaded machine, the client may have gone on to the next node already.
        with suppress(OSError), context.wrap_socket(old.accept()[0], server_side=True) as stream:
            stream.sendall(HEADER.pack(kind, kind == FAILURE, len(text)) + text)
            while stream.recv(100):
                pass
        finish(command)


def test_old_nodes_do_not_outvote_one_that_is_slow_to_greet(tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster, ExitStack() as held:
        context = context_of_an_old_node(cluster, tmp_path)
        olds = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        listed = "".join(
            f'{{ name = "old{i}", address = "127.0.0.1:{old.getsockname()[1]}" }},'
            for i, old in enumerate(olds)
        )
        file = tmp_path / "mixed.toml"
        file.write_text(cluster.file.read_text().replace("nodes = [", f"nodes = [{listed}"))
        cluster.signal("n0", signal.SIGSTOP)
        command = start("status", "--cluster", file)
        try:
            for old in olds:
                with suppress(OSError), context.wrap_socket(old.accept()[0], True) as stream:
                    stream.sendall(HEADER.pack(HELLO, 0, 10) + b"protocol 1")
                    while stream.recv(100):
                        pass
            held.close()
            with suppress(subprocess.TimeoutExpired):
                command.wait(1)
        finally:
            cluster.signal("n0", signal.SIGCONT)
        finish(command)


def test_one_user_cannot_take_every_connection(
    shared_cluster: LastingCluster, researcher: Path
) -> None:
    with ExitStack() as held:
        for _ in range(CONNECTIONS_PER_USER):
            held.enter_context(greeted(researcher))
        with connect(context_of(researcher), first_port(researcher)) as stream:
            assert "the limit" in complaint(stream)
        shared_cluster.run("status")


def test_a_node_needs_a_certificate(shared_cluster: LastingCluster) -> None:
    port = first_port(shared_cluster.file)
    with pytest.raises(ssl.SSLError, match="required"), connect(context_of(None), port) as stream:
        stream.recv(1)


@pytest.mark.parametrize("offset", [1, 2], ids=["peer", "client"])
def test_etcd_refuses_a_researchers_certificate(researcher: Path, offset: int) -> None:
    port = first_port(researcher) + offset
    with (
        pytest.raises(ssl.SSLError, match="alert"),
        connect(context_of(researcher), port) as stream,
    ):
        stream.recv(1)


def test_a_revoked_user_is_turned_away(cluster: LastingCluster, tmp_path: Path) -> None:
    file = tmp_path / "ada.toml"
    cluster.run("user", "add", "ada", "--out", file)
    cluster.run("user", "revoke", "ada")
    for node in cluster.nodes:
        cluster.restart(node)
    assert "revoked" in adhex("status", "--cluster", file, code=1).stderr
