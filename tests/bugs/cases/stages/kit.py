"""What these cases share."""

import contextlib

import numpy as np
from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, job, now, wait


@contextlib.contextmanager
def cluster_of(nodes, threads):
    with cluster(nodes) as c:
        c.kill(*c.nodes)
        c.one("cluster", "up", "--dir", c.dir, "--threads", threads)
        yield c


def slab(c, kind, steps, speck, beats=1, more=""):
    """A dense job whose tissue lies in one of two blocks. The other may have a speck."""
    shape = (96, 48, 32)
    mask = np.zeros(shape, bool)
    mask[:36] = True
    np.save(c.root / "times.npy", np.where(mask, 10.0, np.nan))
    mask[84:88, 10:14, 10:14] = speck
    np.save(c.root / "mask.npy", mask)
    path = job(c.root / "job.toml", kind, shape, steps, (2, 1, 1), beats, more=more)
    text = path.read_text().replace("spacing=0.25", 'spacing=0.25\nmask="mask.npy"')
    for beat in range(beats):
        text = text.replace(f"[{shape[0] / 8 - beat / 16},", f"[{4 - beat / 16},")
    observed = "" if kind == "forward" else 'observed="times.npy"\noffset=0\n'
    text = text.replace("observed=10.0\noffset=0\n", observed)
    path.write_text(text.replace("dt=0.03", "dt=0.03\ndense=true"))
    return path


def next_epoch(c, before):
    """The status three seconds into the next epoch, which at first shows the last one's step."""
    s = wait(c, before["id"], lambda s: s["epoch"] > before["epoch"] and s["nodes"], 90)
    end = now() + 3
    return s if s["state"] in ENDED else wait(c, s["id"], lambda s: now() > end, 20)
