"""Every machine runs the same command, with no name and no address. The listed machines leave after
others have joined, and fall silent. One DNS name leads to many dead addresses, and to the living.
The first file must still serve a client and a new machine, also after a power cut that gives every
machine another address. With `control` the listed machines stay."""

import subprocess

from cases.harness.hosts import ADHEX, job, lab, now, sh, until
from cases.network.net import CONTROL, states, verdict

with lab(3) as c:
    later = [c.add_host(f"h{number}") for number in range(3, 7)]
    names = c.root / "hosts"

    def publish():
        dead = [f"10.91.0.{number}" for number in range(200, 240)]
        addresses = [*dead, *(c.ip[host] for host in c.nodes + later)]
        names.write_text("127.0.0.1 localhost\n" + "".join(f"{ip} fleet\n" for ip in addresses))

    def start(host):
        words = ["node", "--cluster", c.file, "--data", c.data(host), "--threads", "1"]
        with open(c.root / f"{host}.log", "a") as log:
            c.running[host] = subprocess.Popen([*c.enter(host), ADHEX, *words], stderr=log)

    def are_up(hosts):
        nodes = (c.status(limit=30) or {"nodes": []})["nodes"]
        up = {node["address"] for node in nodes if node["state"] == "up"}
        return {f"{c.ip[host]}:7460" for host in hosts} <= up

    publish()
    sh("mount", "--bind", names, "/etc/hosts")  # In this script's own mount namespace.
    c.file.write_text('dns = "fleet"\n' + c.file.read_text())
    for host in c.nodes + later[:3]:
        start(host)
    assert until(lambda: are_up(c.nodes + later[:3]), 60), "the machines did not join"
    assert set(c.nodes) < set(states(c)), "the listed machines did not take their names"
    made = c.submit(job(c.root / "job"))
    bits = c.result(made)["bits"]
    for host in [] if CONTROL else c.nodes:
        c.one("cluster", "drain", host)
        assert until(lambda: any("drained" in (n["note"] or "") for n in c.status()["nodes"]), 60)
        c.kill(host)
        c.on(host, "ip", "link", "set", "st0", "down")
        c.one("cluster", "forget", host)

    began = now()
    is_found = c.result(made).get("bits") == bits
    took = now() - began
    start(later[3])
    has_joined = until(lambda: are_up(later), 60)
    joined = now() - began - took

    c.kill(*later)
    for number, host in enumerate(later):
        c.on(host, "ip", "address", "flush", "st0")
        c.ip[host] = f"10.91.0.{100 + number}"
        c.on(host, "ip", "address", "add", f"{c.ip[host]}/24", "dev", "st0")
    publish()
    began = now()
    for host in later:
        start(host)
    is_back = until(lambda: are_up(later), 180) and c.result(made).get("bits") == bits
    verdict(
        is_found and has_joined and is_back,
        f"a client found it: {is_found}, in {took:.1f} s; a machine joined: {has_joined}, in "
        f"{joined:.0f} s; it was back on new addresses: {is_back}, in {now() - began:.0f} s",
    )
