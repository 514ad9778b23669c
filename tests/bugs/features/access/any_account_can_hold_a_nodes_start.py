"""Another local account's socket that has the cluster's public name must not keep a node from
starting, nor choose its machine's name."""

import contextlib
import os
import random
import re
import socket
import subprocess
import tempfile
from pathlib import Path

from cases.access.lab import verdict
from cases.harness.cluster import ADHEX


def as_nobody(make):
    """A socket belongs to the account that made it. Only root can play another."""
    if os.geteuid() != 0:
        return make()
    os.seteuid(65534)
    try:
        return make()
    finally:
        os.seteuid(0)


def open_files(pid):
    """One that is closed meanwhile is left out. The node keeps its name's socket open."""
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            yield os.readlink(descriptor)


first, last = map(int, os.environ.get("ADHEX_PORTS", "16384-32767").split("-"))
with tempfile.TemporaryDirectory() as root:
    subprocess.run(
        [
            ADHEX,
            "cluster",
            "init",
            "--hosts",
            f"127.0.0.1:{(port := random.randrange(first, last - 2))}",
            "--dir",
            root,
        ],
        check=True,
        capture_output=True,
    )
    file = Path(root, "cluster.toml")

    def start():
        """The line that says that the node starts, or else its last one, and the abstract socket
        names that it shows to every account."""
        node = subprocess.Popen(
            [
                ADHEX,
                "node",
                "--cluster",
                file,
                "--name",
                f"127.0.0.1-{port}",
                "--data",
                f"{root}/data",
                "--threads",
                "1",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        try:
            line = ""
            for line in node.stderr:  # It may first warn of the stranger.
                if "starting at" in line:
                    break
            own = set(open_files(node.pid)) if "starting at" in line else set()
            return line, [
                row.split()[7][1:]
                for row in open("/proc/net/unix")
                if " @" in row and f"socket:[{row.split()[6]}]" in own
            ]
        finally:
            node.terminate()
            node.wait()

    line, names = start()
    assert "starting" in line and names, line
    faults = []
    for name in names[:1]:
        for taken, wrong in (
            (name.split("/")[0] + "/0/elsewhere", lambda line: "elsewhere" in line),
            (name.split("/")[0], lambda line: "starting at" not in line),
        ):
            with as_nobody(lambda: socket.socket(socket.AF_UNIX)) as other:
                other.bind("\0" + taken)
                if wrong(line := start()[0]):
                    faults.append(re.sub(r".*message=", "", line).strip())
verdict(
    "any_account_can_hold_a_nodes_start",
    "; ".join(faults),
    "the node starts, with its own machine's name",
)
