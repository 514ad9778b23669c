"""Two nodes run in cgroups of 256 MiB, with 32 threads each and no --memory, as in containers
on a large host. They are no keepers. Gradients run one at a time. Each may be refused or wait, but
no node may be killed for its memory. In the control the nodes have 4 threads. Needs what
harness/hosts.py needs, and the memory controller of cgroups v1."""

import re
import subprocess
from pathlib import Path

import numpy as np
from cases.crowd.kit import write
from cases.harness.hosts import ADHEX, lab, now, until
from cases.second.kit import CONTROL, end

OWN = "/sys/fs/cgroup/memory" + re.search(r"memory:(.*)", Path("/proc/self/cgroup").read_text())[1]


def gradient(side, blocks):
    ball = {"center": [4, 4, 4], "radius": 3, "duration": 2, "amplitude": 0.5}
    sigma = np.random.default_rng(side).uniform(0.25, 0.3, [side] * 3)
    return {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": [side] * 3, "spacing": 0.25, "blocks": blocks},
        "time": {"dt": 0.03, "steps": 200},
        "tissue": {"sigma_l": sigma, "sigma_t": 0.1},
        "beat": [{"observed": 3.0, "offset": 0, "stimulus": [ball]}],
        "resources": {"save_every": 32},
    }


def start_in(group, c, node):
    group.mkdir()
    (group / "memory.limit_in_bytes").write_text(str(256 << 20))
    words = [ADHEX, "node", "--cluster", c.file, "--name", node, "--address", c.ip[node]]
    words += ["--data", c.data(node), f"--threads={4 if CONTROL else 32}"]
    with open(c.root / f"{node}.log", "a") as log:
        c.running[node] = subprocess.Popen(
            [*c.enter(node), *words],
            stdout=log,
            stderr=log,
            preexec_fn=lambda: (group / "cgroup.procs").write_text("0"),
        )


def figure(group, file, name):
    return int(re.search(rf"(?m)^{name} (\d+)", (group / file).read_text())[1])


with lab(5) as c:
    groups = {node: Path(OWN) / f"adhex-{c.root.name}-{node}" for node in c.nodes[3:]}
    peak, kills, jobs = 0, 0, 0
    try:
        for node in c.nodes:
            start_in(groups[node], c, node) if node in groups else c.start(node, memory="8MiB")
        assert (s := until(c.whole, 60)) and not set(s["keepers"]) & set(groups), s
        idle, limit = figure(groups["h3"], "memory.stat", "rss"), now() + 100
        for side, blocks in 2 * [(88, [4, 4, 2]), (96, [4, 2, 2]), (92, [4, 4, 4])]:
            if kills or now() > limit:
                break
            jobs += 1
            sent = c("submit", write(c.root / f"job{jobs}", gradient(side, blocks)))
            if sent["rc"] == 2:
                continue
            fetch = c.spawn("result", sent["out"][0]["id"], "--out", c.root / f"out{jobs}")
            while fetch.poll() is None and not kills and now() < limit:
                peak = max(peak, *(figure(g, "memory.stat", "rss") for g in groups.values()))
                kills = sum(figure(g, "memory.oom_control", "oom_kill") for g in groups.values())
                until(lambda: False, 0.02, 0.02)
            fetch.kill()
    finally:
        c.kill(*c.running)
        for group in filter(Path.exists, groups.values()):
            until(lambda group=group: not (group / "cgroup.procs").read_text(), 10)
            group.rmdir()
end(
    "second-10",
    kills,
    f"{kills} nodes were killed for their memory in {jobs} jobs. A node took {idle >> 20} MiB when "
    f"idle, and up to {peak >> 20} of 256",
)
