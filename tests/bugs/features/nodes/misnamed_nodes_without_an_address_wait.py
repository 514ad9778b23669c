"""As suspects-9, but with no --address, as in the manual's systemd unit. Each node then finds its
machine's address, which is a listed node's. The nodes must form a cluster, or exit with the cause.

With `control` they have their listed names."""

from cases.harness.hosts import lab, until
from cases.network.net import CONTROL, start, verdict

with lab(3) as c:
    for node in c.nodes:
        start(c, node, name=node if CONTROL else f"host-{node}", address=None)
    settled = until(lambda: c.status() or not any(map(c.alive, c.nodes)), 75, 1)
    codes = [c.running[node].poll() for node in c.nodes]
    verdict(settled, f"exit codes {codes}; h0 last logged: {c.log('h0').splitlines()[-1]}")
