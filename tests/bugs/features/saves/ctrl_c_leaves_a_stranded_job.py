"""`run --cluster` waits for a job that lacks a piece, since its holders are down and forgotten.
It gets Ctrl-C.

The job is not cancelled. It stays as `refused`, and runs again when the nodes return.
Right: it is cancelled or gone. In the control no node is down.
"""

import signal
import subprocess
import time

import numpy as np
from cases.connectors.kit import ADHEX, CONTROL, end
from cases.harness.cluster import cluster, job


def state():
    code, lines = c("status", 1)
    assert code in (0, 2), c.stderr
    return lines[-1]["state"] if code == 0 else "gone"


with cluster(9) as c:
    np.save(c.root / "sigma.npy", np.random.default_rng(0).uniform(0.2, 0.3, (64, 64, 8)))
    file = job(
        c.root / "job.toml", shape=(64, 64, 8), steps=200_000, blocks=(8, 8, 1), sigma="sigma.npy"
    )
    file.write_text(
        'accept=["all"]\n' + file.read_text().replace("[tissue]", "dense=true\n[tissue]")
    )
    keepers = {node for node in c.nodes if len(c.pids(node)) > 1}
    victims = [node for node in c.nodes if node not in keepers]
    assert len(victims) >= 4, keepers
    words = [ADHEX, "run", file, "--cluster", c.dir / "cluster.toml", "--out", c.root / "out"]
    client = subprocess.Popen(
        words,
        stderr=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    try:
        deadline = time.time() + 120
        while state() != "running":
            assert time.time() < deadline and client.poll() is None
        if not CONTROL:
            c.kill(*victims)
            for node in victims:
                while c("cluster", "forget", node)[0] != 0:  # Until it counts as down.
                    assert time.time() < deadline, c.stderr
            c.until(1, lambda status: status["state"] == "refused", 90)
        assert client.poll() is None, "the command has ended by itself"
        client.send_signal(signal.SIGINT)
        said = client.communicate(timeout=60)[1].strip().splitlines()[-1]
    finally:
        client.kill()
    time.sleep(3)
    after = state()
    c.up()
    later, deadline = {state()}, time.time() + 10
    while time.time() < deadline:
        later.add(state())
        time.sleep(0.2)
is_left = after not in ("gone", "cancelled")
fault = f'after "{said}" the job is {after}; with the nodes back it is {", ".join(sorted(later))}'
end(20, is_left and fault, f"the job is {after}")
