"""What these cases share. ADHEX names the program. Delay needs Debian's vde-switch and
vde-wirefilter, and root."""

import json
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
from cases.harness.hosts import sh, until

CONTROL = "control" in sys.argv[1:]


class Wire:
    """Leads one host's link through wirefilter, inside the lab's own namespaces, which end it.
    Packets may overtake each other."""

    def __init__(self, c, host):
        a, b, self.socket = f"ta{host}", f"tb{host}", c.root / f"{host}.wire"
        sh(
            "ip",
            "-batch",
            "-",
            text=f"tuntap add {a} mode tap\ntuntap add {b} mode tap\nlink add br{host} up type "
            f"bridge\n"
            f"link set stv{host} master br{host}\nlink set {a} master br{host} up txqueuelen "
            f"10000\nlink set {b} master stbr up txqueuelen 10000\n",
        )
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        subprocess.run(
            ["vde_switch", "--daemon", "--hub", "--tap", a, "--sock", c.root / f"{host}.vde"],
            stdin=subprocess.DEVNULL,
            check=True,
            **quiet,
        )
        self.process = subprocess.Popen(
            ["wirefilter", "-N", "-M", self.socket, "-v", f"{c.root}/{host}.vde:tap://{b}"],
            stdin=subprocess.PIPE,
            **quiet,
        )
        assert until(self.socket.exists, 10, 0.02)

    def set(self, **values):
        """delay="20+10" in ms each way, dup and loss in percent, speed in bytes a second."""
        with socket.socket(socket.AF_UNIX) as s:
            s.connect(str(self.socket))
            s.recv(4096)
            for key, value in values.items():
                s.sendall(f"{key} {value}\n".encode())
                while b"$" not in s.recv(4096):
                    pass


def wires(c, hosts):
    for host in c.ip:
        c.on(host, "ip", "link", "set", "st0", "mtu", 1500)
    return {host: Wire(c, host) for host in hosts}


def survey(folder, values, seed=0, steps=5000):
    """A short acoustic job whose record takes 9 bytes for each of its wavelets' values. The
    manual allows 450,000."""
    stimuli = []
    for n in range(max(1, values // steps)):
        np.save(
            folder / (name := f"w{values}-{seed}-{n}.npy"),
            np.sin(0.01 * np.arange(min(values, steps)) + seed + 0.001 * n),
        )
        stimuli.append({"center": [0.5, 0.5, 0], "radius": 0.1, "amplitude": 1, "wavelet": name})
    (file := folder / f"survey{values}-{seed}.json").write_text(
        json.dumps(
            {
                "kind": "forward",
                "accept": ["all"],
                "model": {"name": "acoustic"},
                "grid": {"shape": [8, 8, 1], "spacing": 0.25},
                "time": {"dt": 4e-5, "steps": steps},
                "beat": [{"receivers": [[1, 1, 0]], "stimulus": stimuli}],
            }
        )
    )
    return file


def throttle(c, rate, nodes=None):
    """Gives these nodes' links, by default all, this speed both ways."""
    for node in nodes or c.nodes:
        c.on(
            node,
            "tc",
            "qdisc",
            "add",
            "dev",
            "st0",
            "root",
            "tbf",
            "rate",
            rate,
            "burst",
            "256kb",
            "latency",
            "10ms",
        )
        sh(
            "tc",
            "qdisc",
            "add",
            "dev",
            f"stv{node}",
            "root",
            "tbf",
            "rate",
            rate,
            "burst",
            "256kb",
            "latency",
            "10ms",
        )


def verdict(failure, good):
    name = Path(sys.argv[0]).stem
    print(f"{name} FAILS: {failure}" if failure else f"{name} holds: {good}", flush=True)
    sys.exit(1 if failure else 0)
