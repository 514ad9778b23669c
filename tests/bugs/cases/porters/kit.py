"""Machines that come and go, each with its own network and host name. The name `fleet`, in a hosts
file of the script's own, leads to those that run. See cases.harness.hosts for what this needs."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cases.harness import hosts
from cases.harness.hosts import ADHEX, job, now, sh, until  # noqa: F401

CONTROL = "control" in sys.argv
os.environ["ADHEX_ACCEPT"] = "all"


def verdict(holds, words):
    print(f"{Path(sys.argv[0]).stem} {'holds' if holds else 'FAILS'}: {words}", flush=True)
    sys.exit(0 if holds else 1)


class Fleet(hosts.Lab):
    def __init__(self, root, listed, more=(), **keys):
        self.more, self.keys, self.options, self.last = more, keys, {}, None
        (root / "hosts").write_text("127.0.0.1 localhost\n")
        (root / "nsswitch.conf").write_text("hosts: files\npasswd: files\ngroup: files\n")
        for name in "hosts", "nsswitch.conf":  # In this script's own mount namespace.
            sh("mount", "--bind", root / name, f"/etc/{name}")
        super().__init__(root, listed)

    def init(self, folder):
        self.publish()
        self.one("cluster", "init", "--hosts", ",".join(self.nodes), "--dir", folder, *self.more)
        text = self.file.read_text()
        for key, value in self.keys.items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
        self.file.write_text(text)

    def living(self):
        return [host for host in list(self.running) if self.alive(host)]

    def publish(self):
        lines = ["127.0.0.1 localhost", *(f"{ip} {host}" for host, ip in self.ip.items())]
        lines += [f"{self.ip[host]} fleet" for host in self.living()]
        with open(self.root / "hosts", "r+") as file:
            file.write("\n".join(lines).ljust(4000, "\n"))

    def start(self, host, before=(), **options):
        """Options, such as `name` and `zone`, also hold for the machine's later starts."""
        if host not in self.ip:
            self.add_host(host)
        self.on(host, "ip", "link", "set", "st0", "up")
        options = {"threads": 1, "memory": "512MiB", **self.options.get(host, {}), **options}
        self.options[host] = options
        words = [*self.enter(host), "unshare", "--uts", "sh", "-c", f'hostname {host}; exec "$@"']
        words += ["-", *before, ADHEX, "node", "--cluster", self.file, "--data", self.data(host)]
        words += [f"--{key}={value}" for key, value in options.items() if value is not None]
        with open(self.root / f"{host}.log", "a") as log:
            self.running[host] = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.publish()

    def switch_off(self, *machines):
        self.kill(*machines)
        for host in machines:
            self.on(host, "ip", "link", "set", "st0", "down")
        self.publish()

    def destroy(self, *machines):
        self.switch_off(*machines)
        for host in machines:
            assert until(lambda h=host: shutil.rmtree(self.data(h), True) or self.is_blank(h), 5)

    def is_blank(self, host):
        return not self.data(host).exists()

    def name(self, host):
        file = self.data(host) / "identity"
        assert until(file.exists, 40), self.log(host)[-500:]
        return file.read_text().split()[1]

    def node(self, host):
        nodes = (self.status(limit=15) or {"nodes": []})["nodes"]
        return next((n for n in nodes if n["name"] == self.name(host)), {})

    def calm(self, limit=90, bear=()):
        """Waits until every running node is up, and `status` shows no warning."""
        bear = [*bear, "false suspicions"]

        def look():
            s = self.last = self.status(limit=15)
            up = s and {n["name"] for n in s["nodes"] if n["state"] == "up"}
            whole = s and up == set(map(self.name, self.living()))
            return whole and all(any(b in w for b in bear) for w in s["warnings"]) and s

        return until(look, limit)

    def said(self):
        reply = self("status", "--timeout", 5)
        if reply["rc"] != 0:
            return " ".join(str(reply["out"] or reply["err"]).split())
        s = reply["out"][0]
        nodes = [" ".join(filter(None, (n["name"], n["state"], n["note"]))) for n in s["nodes"]]
        return f"keepers {s['keepers']}, nodes {nodes}, warnings {s['warnings']}"

    def drain(self, host, limit=90):
        self.one("cluster", "drain", self.name(host))
        assert until(lambda: "drained" in str(self.node(host).get("note")), limit), self.said()

    def retire(self, host):
        """Takes a machine out as the manual says. It keeps its disk."""
        self.drain(host)
        self.switch_off(host)
        self.one("cluster", "forget", self.name(host))


@contextlib.contextmanager
def fleet(listed=3, more=("--dns", "fleet"), **keys):
    hosts.go_private()
    root, made = Path(tempfile.mkdtemp(prefix="porters-")), None
    try:
        more = [root / "archive" if word == "ARCHIVE" else word for word in more]
        yield (made := Fleet(root, listed, more, **keys))
    finally:
        if made:
            made.kill(*made.running)
        for log in root.glob("*.log") if hosts.KEEP else []:
            os.makedirs(hosts.KEEP, exist_ok=True)
            shutil.copy(log, hosts.KEEP)
        shutil.rmtree(root, ignore_errors=True)
