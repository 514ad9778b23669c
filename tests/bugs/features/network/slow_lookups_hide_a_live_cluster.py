"""Six machines go by name. The three first keepers are switched off in turn and replaced, and
then lookups of their names get no answer. `adhex status` still finds the other three. In the
control the names go on resolving. It needs what hosts/hosts.py needs."""

import json
import shutil
import subprocess
import sys
import time

from cases.harness.hosts import lab, now, sh, until
from cases.network.net import CONTROL, up, verdict

# Answers for the names in a file, and says nothing about any other.
NAME_SERVER = r"""
import json, socket, sys

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind((sys.argv[1], 53))
while True:
    query, asker = server.recvfrom(999)
    end = query.index(b"\0", 12) + 5
    if address := json.load(open(sys.argv[2])).get(query[13 : 13 + query[12]].decode()):
        answer = (
            b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address)
            if query[end - 4 : end - 2] == b"\0\1"
            else b""
        )
        server.sendto(
            query[:2]
            + b"\x85\x80\0\1\0"
            + bytes([bool(answer)])
            + bytes(4)
            + query[12:end]
            + answer,
            asker,
        )
"""

with lab(6) as c:

    def publish(hosts):
        (c.root / "draft").write_text(json.dumps({host: c.ip[host] for host in hosts}))
        (c.root / "draft").rename(c.root / "names")

    def replaced(host):
        return (
            (s := c.status())
            and len(s["keepers"]) == 3
            and host not in s["keepers"]
            and not [w for w in s["warnings"] if "keeper" in w]
        )

    publish(c.nodes)
    c.running["cb"] = subprocess.Popen(
        [*c.enter("cb"), sys.executable, "-c", NAME_SERVER, c.ip["cb"], c.root / "names"]
    )
    (c.root / "resolv.conf").write_text(f"nameserver {c.ip['cb']}\n")
    sh(
        "mount", "--bind", c.root / "resolv.conf", "/etc/resolv.conf"
    )  # in this script's own mount namespace
    time.sleep(1)
    shutil.rmtree(c.file.parent)
    c.one("cluster", "init", "--hosts", ",".join(c.nodes), "--dir", c.file.parent)
    up(c, address=None)
    for host in c.nodes[:3]:
        c.kill(host)
        assert until(lambda host=host: replaced(host), 60), f"{host} was not replaced"
    if not CONTROL:
        publish(c.nodes[3:])
    reply = c("status", limit=60)
    took = now() - reply["t0"]

verdict(
    reply["rc"] == 0,
    f"with three listed nodes serving, `status` exits with {reply['rc']} after {took:.0f} s",
)
