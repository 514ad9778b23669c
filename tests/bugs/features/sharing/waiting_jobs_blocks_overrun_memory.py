"""A job fills four nodes, and a second waits for memory. One node dies, so the first job waits
for it, and the second starts on the survivors. No node may take more than its machine has, of
which `--memory` is 80%.

With `control` no node dies, and the first job is cancelled instead."""

import numpy as np
from cases.core.kit import CONTROL
from cases.harness.cluster import cluster, mib
from cases.recovery.tools import verdict, wait

MEMORY = 500


def dense(path, length, steps):
    """All its tissue is paced and uneven, so its checkpoints take the room that is planned for
    them."""
    shape = [length, 128, 128]
    np.save(path.with_suffix(".npy"), np.random.default_rng(0).uniform(0.25, 0.35, shape))
    path.write_text(
        f'kind="gradient"\naccept=["all"]\n[grid]\nshape={shape}\nspacing=0.25\nblocks=[4,2,2]\n'
        f"[time]\ndt=0.03\nsteps={steps}\n"
        f'[tissue]\nsigma_l=0.3\nsigma_t=0.1\ntau_in="{path.stem}.npy"\n[[beat]]\nobserved=10.0\n'
        "stimulus=[{lo=[0,0,0],hi=[99,99,99],duration=2,amplitude=0.5}]\n"
    )
    return path


with cluster(4, memory=f"{MEMORY}MiB") as c:

    def peak():
        return max(mib(p, "VmHWM") for n in c.nodes for p in c.pids(n)[:1])

    first = c.one("submit", dense(c.root / "first.toml", 150, 300))["id"]
    s = wait(c, first, lambda s: s["phase"] == "reverse", 120)
    assert s["phase"] == "reverse" and len(s["nodes"]) == 4, s
    second = c.one("submit", dense(c.root / "second.toml", 44, 1100), "--queue", "/other")["id"]
    assert "memory" in wait(c, second, lambda s: s["waits_for"], 10)["waits_for"]
    before = peak()
    c.one("cancel", first) if CONTROL else c.kill(max(n for n in c.nodes if n != s["leader"]))
    s = wait(c, second, lambda s: False, 150)
    assert s["state"] == "done", s
    after = peak()
verdict(
    after <= MEMORY / 0.8,
    f"a node with {MEMORY} MiB for jobs took {before:.0f} MiB for the first job, and {after:.0f} "
    f"MiB once the second had started",
)
