"""Slows links of harness/hosts.py to 5 Mbit/s."""

from cases.harness.hosts import sh

SLOW = ["root", "tbf", "rate", "5mbit", "burst", "32k", "latency", "200ms"]


def narrow(c, host):
    c.on(host, "tc", "qdisc", "add", "dev", "st0", *SLOW)
    sh("tc", "qdisc", "add", "dev", f"stv{host}", *SLOW)


def narrow_between(c, one, other):
    """Routes their traffic over a slow cable of its own."""
    ends = [("st1", "netns", f"st{host}", "mtu", 9000) for host in (one, other)]
    sh("ip", "link", "add", *ends[0], "type", "veth", "peer", "name", *ends[1])
    for host in one, other:
        c.on(host, "ip", "link", "set", "st1", "up")
        c.on(host, "tc", "qdisc", "add", "dev", "st1", *SLOW)
    for host, to in (one, other), (other, one):
        c.on(host, "ip", "route", "add", c.ip[to], "dev", "st1", "src", c.ip[host])
