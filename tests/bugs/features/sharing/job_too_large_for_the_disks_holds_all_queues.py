"""`check` says that a job needs 384 MiB of disk, and the cluster has 288 MiB in all, so its
result can never have two copies. It must be refused, and must not hold up a modest job of
another queue. With the word `control`, only that modest job is sent."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.known.kit import end


def forward(path, shape, beats):
    path.write_text(
        f'kind="forward"\n[grid]\nshape={shape}\nspacing=0.25\nblocks=[3,2,1]\n[time]\ndt=0.03\n'
        f"steps=2\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        + "[[beat]]\nstimulus=[{center=[1,1,1],radius=1.2,duration=2,amplitude=0.5}]\n"
        * beats
    )
    return path


with lab(3, disk_mib=256) as c:
    c.up()
    faults, large = [], None
    reply = (
        {"rc": 2}
        if "control" in sys.argv
        else c("submit", forward(c.root / "large.toml", [128, 128, 128], 14))
    )
    faults += [f"`submit` of the large job gives {reply['rc']}, not 0 or 2"] * (
        reply["rc"] not in (0, 2)
    )
    if reply["rc"] == 0:
        large = reply["out"][-1]["id"]
        until(lambda: (s := c.status(large)) and (s["released"] or "full" in s["note"]), 60)
        time.sleep(3)
    modest = c.submit(forward(c.root / "modest.toml", [128, 128, 128], 1), "--queue", "/other")
    if not until(lambda: (c.status(modest) or {}).get("state") == "done", 60):
        faults.append(
            f"a result of 16 MiB in another queue has waited for 60 s "
            f"({c.status(modest)['note'][:60]})"
        )
    if large and (s := c.status(large))["state"] != "refused":
        faults.append(
            f"the large job is {s['state']}, and the cluster's warnings are "
            f"{c.status()['warnings']}"
        )
end(faults, "the modest job ended, and no job waits for room that can't come")
