"""A job needs the memory of more than one machine. The script's machine, one of three, is twice off
the network for 35 s, and all are sound after that. The job must then go on, or be requeued. In the
control there is one outage."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, write
from cases.outside.kit import shown, wait
from cases.slurm.kit import real_slurm


def scratch():
    return set(slurm.root.glob("c[23]/scratch/adhex-*"))


with real_slurm(3) as slurm:
    write(slurm.home, dense_run([138, 128, 60], [3, 4, 1], 9_000_000))
    slurm.submit("--nodes=3", "--mem=150M")
    known = set()
    for _ in range(1 if CONTROL else 2):
        slurm.until(lambda known=known: len(scratch() - known) == 2, 200)  # All three have a node.
        known |= scratch()
        time.sleep(10)
        assert slurm.state() == "RUNNING"
        slurm("ip", "link", "set", "c1", "down")
        try:
            time.sleep(35)
        finally:
            slurm("ip", "link", "set", "c1", "up")
    wait(lambda: slurm.state() in ("", "PENDING"), 70)
    state, code, last = slurm.state(), shown(slurm, "ExitCode"), slurm.log().splitlines()[-1]
end(not state, f"it is {state or 'gone'}, exit code {code}: {last}")
