"""A machine was added with no --name, and is a keeper. In a power cut its disk is emptied. It comes
back at its address, and is restarted once more while the cluster still waits for a slower keeper.
When all machines are up, the cluster must serve, as it does with any one bad disk.

With `control` the machine is not restarted again. With `joined` it loses its disk while the cluster
runs, and the power is cut just after it has joined again."""

import shutil
import subprocess
import sys
import time

from cases.vault.kit import CONTROL, conclude, free_ports, job, lab, until

with lab(archive=False) as c:
    c.data("added").parent.mkdir()
    words = [c.program, "node", "--cluster", c.file, "--data", c.data("added"), "--threads=1"]
    words += ["--memory=512MiB", f"--address=127.0.0.1:{free_ports()}"]

    def boot():
        with open(c.data("added").parent / "log", "a") as log:
            c.running["added"] = subprocess.Popen(words, stderr=log, start_new_session=True)

    def calm():
        s = c.status()
        up = s and all(n["state"] == "up" for n in s["nodes"])
        return up and name in s["keepers"] and all("false susp" in w for w in s["warnings"])

    id = c.submit(job(c.root / "job"))
    digest = c.result(id)
    boot()
    assert until(lambda: (s := c.status()) and len(s["nodes"]) == 4)
    name = (c.data("added") / "identity").read_text().split()[1]
    c.stop("n2")  # A reboot of over 10 s gives its seat to the added machine.
    assert until(lambda: (s := c.status()) and name in s["keepers"] and "n2" not in s["keepers"])
    c.start("n2")
    assert until(calm)
    if "joined" in sys.argv:
        c.destroy("added")
        boot()
        assert until(lambda: (s := c.status()) and len(s["nodes"]) == 5)
        c.kill()
        c.start()
        boot()
    else:
        c.kill()
        shutil.rmtree(c.data("added"))
        c.start("n0", "n2")
        boot()
        time.sleep(8)
        if not CONTROL:
            c.stop("added")
            boot()
        c.start("n1")
    got = c.result(id, limit=75)
    said = " ".join(c("status", "--timeout", 5)[2].split())
conclude(got != digest and f"nothing is served after 75 s: {said}", "the cluster restarted")
