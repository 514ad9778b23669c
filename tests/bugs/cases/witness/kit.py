"""The nodes of cases.harness.hosts, with zones. Each process is ended by its id."""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from cases.harness.hosts import KEEP, Lab, sh, until

CONTROL = "control" in sys.argv[1:]


class Zoned(Lab):
    def __init__(self, root, zones, more=(), **options):
        self.zone = {f"h{i}": zone for i, zone in enumerate(zones)}
        self.more, self.clients = " ".join(more), []
        super().__init__(root, len(zones), **options)

    def start(self, host, **options):
        zone = f"--zone {self.zone[host]}" if self.zone[host] != "-" else ""
        super().start(host, before=["sh", "-c", f'exec "$@" {zone} {self.more}', "sh"], **options)

    def spawn(self, *words, **options):
        self.clients.append(super().spawn(*words, **options))
        return self.clients[-1]

    def warnings(self):
        """Without the one that a cluster of two zones always has."""
        said = (self.status() or {"warnings": ["no answer"]})["warnings"]
        return [w for w in said if not w.startswith("zone '") and "false suspicions" not in w]

    def up(self):
        for node in self.nodes:
            self.start(node)

        keepers = 5 if len(self.nodes) >= 16 else 3

        def is_up():
            s = self.status()
            up = s and [n for n in s["nodes"] if n["state"] == "up"]
            return (
                s
                and len(up) == len(self.nodes)
                and len(s["keepers"]) == keepers
                and not self.warnings()
            )

        assert until(is_up, 60), "the cluster did not start"

    def node(self, name):
        nodes = (self.status() or {"nodes": []})["nodes"]
        return next((n for n in nodes if n["name"] == name), {"state": "", "note": ""})

    def is_full(self, host):
        """Lets another file take the room for pieces, but not etcd's, and says whether `status` has
        noticed."""
        with open(self.disk(host) / "filler", "ab") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), file.tell(), self.node(host).get("free_disk", 0))
        return "full" in self.node(host)["note"]

    def destroy(self, *hosts):
        self.kill(*hosts, number=signal.SIGSTOP)
        self.kill(*hosts)
        for host in hosts:
            shutil.rmtree(self.data(host))


@contextlib.contextmanager
def zoned(zones, **options):
    """`zones` has a letter for each node, or `-` for no zone."""
    if os.environ.get("ZONED_PID") != str(os.getpid()):
        os.environ["ZONED_PID"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.makedirs("/run/netns", exist_ok=True)
    sh("mount", "-t", "tmpfs", "st", "/run/netns")
    root, made = Path(tempfile.mkdtemp(prefix="zoned-")), None
    sh("mount", "-t", "tmpfs", "st", root)
    try:
        yield (made := Zoned(root, zones, **options))
    finally:
        if made:
            for host in list(made.frozen):
                made.freeze(host, False)
            made.kill(*made.running)
            for client in made.clients:
                client.kill()
        for log in root.glob("*.log") if KEEP else []:
            os.makedirs(KEEP, exist_ok=True)
            shutil.copy(log, KEEP)
        sh("umount", "-l", root)
        root.rmdir()


def verdict(holds, words):
    print(f"{Path(sys.argv[0]).stem} {'holds' if holds else 'FAILS'}: {words}")
    sys.exit(0 if holds else 1)


def lose_zone_a(c):
    """As docs/zones.md says to go on. Its machines are then replaced by empty ones."""
    lost = [n for n in c.nodes if c.zone[n] == "a"]
    left = [n for n in c.nodes if n not in lost]

    def accepted():
        return any(c("records", "accept-loss", "--data", c.data(n), at=n)["rc"] == 0 for n in left)

    c.destroy(*lost)
    c.heal()
    for node in left:
        c.unfill(node)
    assert until(accepted, 40, 1), "accept-loss was refused"
    for node in lost:
        c.start(node)
    assert until(c.status, 40), "the cluster did not come back"
