"""A cluster of two nodes on one host is stopped and started, as in a reboot. Meanwhile the host
has got one more address, as from a VPN, Docker or DHCP. It is still one machine, so it must
still take jobs. `control` leaves the addresses alone."""

import subprocess
import time

from cases.harness.hosts import ADHEX, job, lab, until
from cases.operator.ops import CONTROL, stop
from cases.records.keepers import conclude, said

with lab(1) as c:
    address, c.file = c.ip["h0"], c.root / "one/cluster.toml"
    names = c.one(
        "cluster", "init", "--hosts", f"{address}:7460,{address}:7470", "--dir", c.file.parent
    )["nodes"]

    def boot():
        for name in names:
            words = [
                ADHEX,
                "node",
                "--cluster",
                c.file,
                "--name",
                name,
                "--data",
                c.disk("h0") / name,
                "--threads",
                "1",
                "--memory",
                "512MiB",
            ]
            c.running[name] = subprocess.Popen([*c.enter("h0"), *words], stderr=subprocess.DEVNULL)
        time.sleep(5)
        assert until(
            lambda: (s := c.status()) and [n["state"] for n in s["nodes"]] == ["up", "up"], 60
        )

    boot()
    assert c.result(c.submit(job(c.root / "first")))["rc"] == 0
    stop(c, *names)
    if not CONTROL:
        c.on("h0", "ip", "addr", "add", "10.91.9.9/24", "dev", "st0")
    boot()
    reply = c("submit", job(c.root / "second", seed=2), "--timeout", 40)
    if reply["rc"] == 0:
        reply = c.result(reply["out"][-1]["id"])
    conclude(reply["rc"] != 0 and "the next job gives " + said(reply), "it still takes jobs")
