"""What these cases share. They need what harness/hosts.py needs."""

import sys

import numpy as np
from cases.harness.hosts import until

CONTROL = "control" in sys.argv[1:]


def files(c, hosts, prefix=""):
    """The names of the pieces on these disks."""
    return {
        path.name
        for host in hosts
        for path in c.data(host).glob(f"pieces-1/{prefix}*")
        if not path.name.startswith(".")
    }


def sheet(path, kind, shape, blocks, steps, grid="", more=""):
    path.write_text(
        f'kind="{kind}"\n[grid]\nshape={list(shape)}\nspacing=0.25\nblocks={list(blocks)}\n{grid}\n'
        f"[time]\ndt=0.03\nsteps={steps}\ndense=true\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        "[[beat]]\nobserved=10.0\noffset=0\n"
        f"stimulus=[{{center=[2,2,1],radius=1.2,duration=2,amplitude=0.5}}]\n{more}\n"
    )
    return path


def long_fit(c, masked=False):
    """Its id, once it has a few iterations."""
    shape = (32, 32, 8)
    mask = np.ones(shape, bool)
    mask[12:15, 12:20] = mask[20:23, 10:18] = False
    np.save(c.root / "mask.npy", mask)
    more = (
        '[fit]\nparameters=["sigma_l"]\nbounds={sigma_l=[0.05,0.4]}\niterations=400\n'
        'regulariser="smoothness"\nsmoothness=0.005\npinned=true'
    )
    grid = 'mask="mask.npy"' * masked
    id = c.submit(sheet(c.root / "fit.toml", "fit", shape, (2, 2, 1), 700, grid, more))
    assert until(lambda: (s := c.status(id)) and len(s["history"]) > 3, 150)
    return id


def three_keepers(c):
    s = c.status()
    return s and len(s["keepers"]) == 3 and not [w for w in s["warnings"] if "keep" in w] and s


def without_h0(c):
    """A cluster file that finds the cluster through h1."""
    (file := c.root / "others.toml").write_text(
        c.file.read_text().replace(c.ip["h0"] + ":", c.ip["h1"] + ":")
    )
    return file
