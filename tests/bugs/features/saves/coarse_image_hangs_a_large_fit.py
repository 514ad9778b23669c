"""A fit of a sheet of 2.1 million cells to a camera's map of 100 x 100 pixels, with no fault. It
must end, and mark no node down.

With `control` the map has 160 x 160 pixels. Needs nibabel, and 6 GB of memory."""

import nibabel
import numpy as np
from cases.core.kit import CONTROL
from cases.harness.cluster import cluster, mib
from cases.recovery.tools import fit, now, verdict, wait

CELLS, H, PIXELS = 1456, 0.25, 160 if CONTROL else 100

with cluster(3, memory="1GiB") as c:
    wide = CELLS * H / PIXELS
    affine = np.diag([wide, wide, H, 1])
    affine[:2, 3] = (wide - H) / 2
    nibabel.save(
        nibabel.Nifti1Image(
            1 + np.linalg.norm(wide * np.indices((PIXELS, PIXELS, 1)), axis=0) / 0.4, affine
        ),
        c.root / "map.nii",
    )
    (c.root / "job.toml").write_text(
        f'kind="fit"\naccept=["all"]\n[grid]\nshape=[{CELLS},{CELLS},1]\nspacing={H}\n'
        f"origin=[0,0,0]\nblocks=[4,3,1]\n[time]\ndt=0.05\nsteps=100\n"
        '[tissue]\nsigma_l=0.3\nsigma_t=0.1\n[[beat]]\nobserved="map.nii"\n'
        "stimulus=[{center=[1,1,0],radius=1.2,duration=2,amplitude=0.5}]\n" + fit(1, "coarse=false")
    )
    id, began = c.one("submit", c.root / "job.toml")["id"], now()

    def peak():
        return max(mib(p, "VmHWM") for n in c.nodes for p in c.pids(n)[:1])

    s = wait(c, id, lambda s: peak() > 3000, 120)
    logs = "".join((c.data(n).parent / "log").read_text() for n in c.nodes)
    seen = (
        f"after {now() - began:.0f} s the fit is {s['state']}, at evaluation {s['evaluation']} "
        f"in epoch {s['epoch']}, with the note {s['note']!r}. "
        f"A node with 1024 MiB for jobs took {peak():.0f}. Nodes were marked down "
        f"{logs.count('It is marked down')} times, "
        f"and dropped {logs.count('dropped a message')} messages"
    )
verdict(s["state"] == "done", seen)
