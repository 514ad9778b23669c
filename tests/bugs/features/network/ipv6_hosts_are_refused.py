"""`cluster init --hosts` takes IPv6 addresses in brackets, with or without their ports. The
control gives the ports. Nothing is started."""

import json
import subprocess
import sys

from cases.files.probe import ADHEX, last_line, main


def findings():
    port = ":7460" if "control" in sys.argv[1:] else ""
    hosts = ",".join(f"[fd00::{i}]{port}" for i in (1, 2, 3))
    ended = subprocess.run(
        [ADHEX, "cluster", "init", "--hosts", hosts, "--dir", "lab", "--json"],
        capture_output=True,
        text=True,
    )
    made = ended.returncode == 0 and len(json.loads(ended.stdout)["nodes"]) == 3
    yield made, f"--hosts {hosts}: exit {ended.returncode} {last_line(ended)}"


main("ipv6_hosts_are_refused", findings())
