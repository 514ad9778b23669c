"""A fit runs on a cluster of one machine. Two more join, whose disks take 0.3 s for each sync,
so `status` says for a while that nothing counts as saved. The first machine's node is restarted
meanwhile. As soon as `status` has no such warning and shows the fit as saved, that machine is
lost for good. The saved iterations must outlive it. `control` leaves out the restart."""

import signal
import sys

from cases.harness.hosts import lab, now, until
from cases.leads.trail import files
from cases.records.keepers import conclude, grow, start


def warns(s):
    return any("counts as saved" in w for w in s["warnings"])


with lab(1, shim=True) as c:
    start(c)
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
    assert until(lambda: len(c.status(id)["history"]) > 10, 150)
    for host in ("h1", "h2"):
        c.fail(host, "fsync", wait_ms=300)
    grow(c, "h1", "h2")
    s = until(
        lambda: (
            (s := c.status())
            and len(s["keepers"]) == 3
            and not [w for w in s["warnings"] if "keep" in w]
            and s
        ),
        60,
    )
    assert warns(s), s["warnings"]
    if "control" not in sys.argv:
        c.kill("h0", number=signal.SIGTERM)
        c.start("h0")
    began = now()

    def calm(s):
        return (
            s
            and not warns(s)
            and all(n["state"] == "up" for n in s["nodes"])
            and len(s["keepers"]) == 3
            and not [w for w in s["warnings"] if "keep" in w]
        )

    s = until(
        lambda: (
            calm(c.status()) and (s := c.status(id)) and s["saved_evaluation"] is not None and s
        ),
        240,
    )
    assert s, c.status()
    seconds, warnings = now() - began, c.status()["warnings"]
    c.kill("h0")

    def state(*hosts):
        return files(c, hosts, f"precious-{id}-")

    pieces, single, saved = (
        len(state("h0")),
        len(state("h0") - state("h1", "h2")),
        len(s["history"]),
    )
    print(
        f"after {seconds:.0f} s, status has the warnings {warnings} and saved_evaluation = "
        f"{s['saved_evaluation']}. {single} of {pieces} pieces are only on h0"
    )
    for host in ("h1", "h2"):
        c.fail(host)
    grow(c, "h3")
    others = c.root / "others.toml"
    others.write_text(c.file.read_text().replace(c.ip["h0"] + ":", c.ip["h1"] + ":"))
    assert until(lambda: c("cluster", "forget", "h0", file=others)["rc"] == 0, 40)
    fewest, end = saved, now() + 20
    while now() < end and fewest >= saved:
        if t := c.status(id, file=others):
            fewest = min(fewest, len(t["history"]))
    conclude(
        fewest < saved
        and f"{seconds:.0f} s after the restart, status showed {saved} iterations as saved, with "
        f"the warnings {warnings}, though {single} of the state's "
        f"{pieces} pieces were on one machine. After its loss the fit had {fewest} iterations",
        f"{saved} iterations were saved, and they outlived the first machine",
    )
