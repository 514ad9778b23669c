"""A client finds the nodes that serve, however near another is that can't."""

import contextlib
import socket
import socketserver
import threading
import time
import tomllib
from pathlib import Path

from harness import adhex_json, lasting_cluster, start, wait_until

ONE_WAY = 0.2


def carry(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(ONE_WAY)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def far_link(port: int) -> socketserver.ThreadingTCPServer:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", port)) as node:
                threading.Thread(target=carry, args=(node, self.request), daemon=True).start()
                carry(self.request, node)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def listens(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def test_a_near_node_without_a_leader_hides_no_far_one(tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        text = cluster.file.read_text()
        address = tomllib.loads(text)["nodes"][0]["address"]
        port = int(address.rpartition(":")[2])
        # Nothing listens at 127.0.0.3, so this node never finds the cluster.
        (tmp_path / "cut.toml").write_text(text.replace(address, f"127.0.0.3:{port}"))
        words = ["--name", "near", "--address", f"127.0.0.2:{port}", "--data", tmp_path / "near"]
        near = start("node", "--cluster", tmp_path / "cut.toml", "--threads", 1, *words)
        try:
            with far_link(port) as link:
                wait_until(lambda: listens("127.0.0.2", port))
                far = text.replace(address, f"127.0.0.1:{link.server_address[1]}")
                listed = f'nodes = [\n  {{ name = "near", address = "127.0.0.2:{port}" }},'
                assert "nodes = [" in far
                (tmp_path / "far.toml").write_text(far.replace("nodes = [", listed))
                status = adhex_json("status", "--cluster", tmp_path / "far.toml", "--timeout", 60)
                link.shutdown()
        finally:
            near.kill()
            near.communicate()
    assert status["leader"] == "n0"
