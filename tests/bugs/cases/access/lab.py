"""A throw-away local cluster with researchers, and a small client that sends a job's record as
it is. ADHEX names the program."""

import contextlib
import socket
import ssl
import struct
import sys
import threading
import tomllib
import uuid
from pathlib import Path

from cases.harness.cluster import job, mib

HEADER, FRAGMENT = struct.Struct("<BBI"), 64 << 10
# Places in the records, as ADHEX_FIELDS lists them.
KIND, PROBLEM, FIT, RESOURCES, INPUTS, SEED, LABEL, NUMERICS, NOTES, ACCEPTED, PROVENANCE = range(
    11
)
GRID, BLOCK_COUNTS, ROUND_STEPS, DT, STEPS, MODEL, MODEL_VERSION, PARAMETERS, BEATS, BLOCKS = range(
    10
)


def user(c, name):
    """The words that make a command that researcher's."""
    c.one("user", "add", name, "--out", c.root / f"{name}.toml")
    return "--cluster", c.root / f"{name}.toml"


def dead(c):
    return [node for node in c.nodes if not c.pids(node)]


def start_again(c):
    """Starts the nodes that have ended, as `Restart=always` does, and does not wait for them."""
    for node in dead(c):
        c("cluster", "restart-node", "--dir", c.dir, node, limit=15)


@contextlib.contextmanager
def small_machines(c, most_mib):
    """Plays the kernel of machines with so much memory: it kills a node that takes more. Gives
    the list of those."""
    killed, over = [], threading.Event()

    def watch():
        while not over.wait(0.02):
            for node in c.nodes:
                if (pids := c.pids(node)) and mib(pids[0]) > most_mib:
                    c.kill(node)
                    killed.append(node)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield killed
    finally:
        over.set()
        thread.join()


def can_work(c, words):
    """Whether a small job of that researcher gives its result."""
    code, lines = c("submit", job(c.root / "small.toml"), "--timeout", 15, *words, limit=30)
    return (
        code == 0
        and c(
            "result",
            lines[-1]["id"],
            "--out",
            c.root / uuid.uuid4().hex,
            "--timeout",
            15,
            *words,
            limit=40,
        )[0]
        == 0
    )


def verdict(name, failure, good):
    print(f"{name} FAILS: {failure}" if failure else f"{name} holds: {good}")
    sys.exit(1 if failure else 0)


class Client:
    """One researcher's connection to one node."""

    def __init__(self, file, node=0, timeout=30):
        config = tomllib.loads(Path(file).read_text())
        pem = Path(file).with_suffix(".pem")
        pem.write_text(config["user"]["certificate"] + config["user"]["key"])
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(cadata=config["authority"]["certificate"])
        context.load_cert_chain(pem)
        port = int(config["nodes"][node]["address"].rpartition(":")[2])
        self.stream = context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout))
        self.send(0, 0, self.receive())

    def send(self, kind, service, body):
        for at in range(0, len(body) or 1, FRAGMENT):
            self.stream.sendall(HEADER.pack(kind, service, len(body)) + body[at : at + FRAGMENT])

    def read(self, size):
        got = b""
        while len(got) < size:
            if not (more := self.stream.recv(size - len(got))):
                raise ConnectionError("closed")
            got += more
        return got

    def receive(self):
        body = b""
        while True:
            kind, _, size = HEADER.unpack(self.read(HEADER.size))
            body += self.read(min(FRAGMENT, size - len(body)))
            if kind == 4:
                raise ConnectionError(body.decode(errors="replace"))
            if len(body) == size:
                return body

    def call(self, service, request):
        import msgpack

        self.send(2, service, msgpack.packb(request, unicode_errors="surrogateescape"))
        return msgpack.unpackb(
            self.receive(), strict_map_key=False, unicode_errors="surrogateescape"
        )

    def record(self, id):
        """The record of a finished job."""
        return self.call(0, [4, [id, False]])[1][1]

    def submit(self, record, queue=""):
        """The new job's id, or else the reply."""
        kind, reply = self.call(0, [1, [uuid.uuid4().hex, queue, record]])
        return reply[0] if kind == 4 and reply[0] else (kind, reply)
