"""Five machines run a fit. After a power cut, two that are no keepers start before their disks
are mounted, so on empty folders. Some seconds later the operator mounts the disks and restarts
those two. No byte on any disk was lost, so the saved iterations must still be there. `control`
has the two machines boot as late, but with their disks. `forget` has them off, forgotten by the
operator, and started again."""

import json
import shutil
import signal
import sys

from cases.harness.hosts import lab, now, until
from cases.leads.trail import files
from cases.records.keepers import conclude, settle, start

LATE = ["h3", "h4"]

with lab(5) as c:
    assert not set(start(c)["keepers"]) & set(LATE)
    file = c.root / "job.toml"
    file.write_text(
        'kind="fit"\n[grid]\nshape=[48,48,16]\nspacing=0.25\nblocks=[4,4,1]\n[time]\ndt=0.03\n'
        "steps=700\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        "[[beat]]\nobserved=10.0\noffset=0\n"
        "stimulus=[{center=[6,6,2],radius=1.2,duration=2,amplitude=0.5}]\n"
        '[fit]\nparameters=["sigma_l"]\nbounds={sigma_l=[0.05,0.4]}\niterations=400\n'
        'regulariser="smoothness"\nsmoothness=0.005\npinned=true\n'
    )
    id = c.submit(file)

    def iterations():
        return len((c.status(id) or {"history": []})["history"])

    saved = until(lambda: (n := iterations()) > 15 and n, 150, pause=0.05)
    assert saved, c.status(id)
    c.kill(*c.nodes)
    before = files(c, c.nodes, f"precious-{id}-")
    only_there = files(c, LATE, f"precious-{id}-") - files(c, ["h0", "h1", "h2"], f"precious-{id}-")
    print(
        f"{saved} iterations are saved, in {len(before)} pieces; {len(only_there)} are only on "
        f"{LATE}"
    )

    unmounted = [] if {"control", "forget"} & set(sys.argv) else LATE
    for host in unmounted:
        c.data(host).rename(c.root / f"{host}.unmounted")
    for host in ["h0", "h1", "h2", *unmounted]:
        c.start(host)
    assert until(lambda: c.status(id), 60)
    for host in LATE if "forget" in sys.argv else []:
        assert until(lambda host=host: c("cluster", "forget", host)["rc"] == 0, 30)
    fewest, began = saved, now()
    while now() < began + 12 and fewest >= saved:
        if s := c.status(id):
            fewest = min(fewest, len(s["history"]))
    seconds = now() - began

    c.kill(*unmounted, number=signal.SIGTERM)
    for host in unmounted:
        shutil.rmtree(c.data(host))
        (c.root / f"{host}.unmounted").rename(c.data(host))
    for host in LATE:
        c.start(host)
    settle(c)
    s = c.status(id)
    preview = c("result", id, "--preview", "--out", c.root / "preview")
    kept = (
        len(json.loads((c.root / "preview/result.json").read_text())["history"])
        if preview["rc"] == 0
        else 0
    )
    left = len(before & files(c, c.nodes, f"precious-{id}-"))
    print(s["state"], [r["cause"] for r in s["recoveries"]], c.status()["warnings"])
    conclude(
        fewest < saved
        and kept < saved
        and f"{saved} iterations were saved. {seconds:.0f} s after the restart the fit had "
        f"{fewest}. With every disk back it is {s['state']}, its preview has {kept}, "
        f"and {left} of its state's {len(before)} pieces are left",
        f"{saved} iterations were saved, and the preview has {kept}",
    )
