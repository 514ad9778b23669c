"""A program runs small jobs on `adhex.Cluster(slurm=True, archive=...)`. Its machine, one of three,
is twice off the network for 35 s, and all are sound after that. A job that needs the memory of more
than one machine must then run. In the control there is one outage."""

import sys
import time

from cases.crowd.kit import CONTROL, dense_run, end
from cases.outside.kit import wait
from cases.slurm.kit import real_slurm

PROGRAM = f"""import adhex, pathlib
cluster = adhex.Cluster(slurm=True, archive="archive")
small = {dense_run([48, 32, 32], [3, 1, 1], 20_000)}
while not pathlib.Path("calm").exists():
    small["time"]["steps"] += 4
    cluster.run(small)
print("The small jobs have ended.", flush=True)
cluster.run({dense_run([138, 128, 60], [3, 4, 1], 40)}).save("large")
"""


def scratch():
    return set(slurm.root.glob("c[23]/scratch/adhex-*"))


with real_slurm(3) as slurm:
    (slurm.home / "own.py").write_text(PROGRAM)
    slurm.submit("--nodes=3", "--mem=150M", command=f"{sys.executable} own.py")
    known = set()
    for _ in range(1 if CONTROL else 2):
        slurm.until(lambda known=known: len(scratch() - known) == 2, 200)  # All three have a node.
        known |= scratch()
        time.sleep(10)
        slurm("ip", "link", "set", "c1", "down")
        try:
            time.sleep(35)
        finally:
            slurm("ip", "link", "set", "c1", "up")
    time.sleep(20)
    (slurm.home / "calm").touch()
    slurm.until(lambda: "have ended" in slurm.log(), 300)
    wait(lambda: slurm.state() != "RUNNING", 200)
    ran, last = (slurm.home / "large/result.json").exists(), slurm.log().splitlines()[-1]
end(not ran, f"the large job {'ran' if ran else 'did not run'}: {last}")
