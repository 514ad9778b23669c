"""Three nodes keep results of 390,000 pieces, as 250 gradients in 512 blocks would leave. They
restart, and get no job. They must stay near their memory, and mostly idle. To be quick, the jobs
have 64 beats, and syncs are skipped. It needs `cc`, and 5 GB of disk. With `control` there are
33,000 pieces."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from cases.harness.cluster import cluster, mib
from cases.scale.lab import CONTROL, logged, until, verdict

NAME = "kept_pieces_swamp_the_nodes"
JOB = (
    'kind="forward"\naccept=["unreached-tissue"]\n[grid]\nshape=[64,32,1]\nspacing=0.25\n'
    "blocks=[32,16,1]\n[time]\ndt=0.03\nsteps=1\n"
    "[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
    + "[[beat]]\nstimulus=[{center=[0,0,0],radius=1.2,duration=0.03,amplitude=30}]\n"
    * 64
)


def seconds(pid):
    return sum(
        map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])
    ) / os.sysconf("SC_CLK_TCK")


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/quick.so"],
        check=True,
        text=True,
        input="int fsync(int f) { return 0; } int fdatasync(int f) { return 0; }",
    )
    os.environ["LD_PRELOAD"] = f"{folder}/quick.so"
    with cluster(3, "256MiB") as c:
        (c.root / "job.toml").write_text(JOB)
        for _ in range(1 if CONTROL else 12):
            id = c.one("submit", c.root / "job.toml")["id"]
            if not until(
                lambda id=id: (c("status", id)[1] or [{}])[-1].get("state") == "done", 150
            ):
                verdict(
                    NAME,
                    f"job {id} did not end in 150 s, and nodes were marked down "
                    f"{logged(c, 'marked down')} times",
                    "",
                )
        time.sleep(10)
        c.kill(*c.nodes)
        assert c.up()[0] == 0
        pids = [c.pids(node)[0] for node in c.nodes]
        time.sleep(45)
        most, busy = max(mib(pid, "VmHWM") for pid in pids), max(map(seconds, pids))
        del os.environ["LD_PRELOAD"]
figures = (
    f"an idle node with --memory 256MiB took {most:.0f} MiB, and {busy:.0f} s of a core in its "
    f"first 45 s"
)
verdict(NAME, (most > 640 or busy > 25) and figures, figures)
