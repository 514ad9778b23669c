"""The listed n2 has been replaced by a machine at another address. A later machine gets n2's listed
address, names itself, and becomes a keeper. In a power cut its disk is emptied, and it starts as
before: at its address, with no --name. The cluster must restart, as it does with any one bad disk.

In `control` the later machine has an address that is not listed."""

import shutil
import subprocess
import time

from cases.vault.kit import CONTROL, conclude, free_ports, job, lab, until

with lab() as c:
    [listed] = [n["address"] for n in c.whole()["nodes"] if n["name"] == "n2"]
    address = f"127.0.0.1:{free_ports()}" if CONTROL else listed
    c.data("later").parent.mkdir()
    words = [c.program, "node", "--cluster", c.file, "--data", c.data("later"), "--threads=1"]
    words += ["--memory=512MiB", f"--address={address}"]

    def boot():
        with open(c.data("later").parent / "log", "a") as log:
            c.running["later"] = subprocess.Popen(words, stderr=log, start_new_session=True)

    def is_calm(*keepers):
        s = c.status()
        up = s and all(n["state"] == "up" for n in s["nodes"]) and set(keepers) <= set(s["keepers"])
        return up and all("false susp" in w for w in s["warnings"])

    id = c.submit(job(c.root / "job"))
    digest = c.result(id)
    c.destroy("n2")
    c.added["n2"] = ["--memory=512MiB", f"--address=127.0.0.1:{free_ports()}"]
    c.start("n2")
    assert until(lambda: is_calm("n2"))
    time.sleep(6)  # The archive's head gets its address.
    boot()
    assert until(lambda: (s := c.status()) and len(s["nodes"]) == 4)
    name = (c.data("later") / "identity").read_text().split()[1]
    c.stop("n1")  # A reboot of over 10 s gives its seat to the later machine.
    assert until(lambda: (s := c.status()) and name in s["keepers"] and "n1" not in s["keepers"])
    c.start("n1")
    assert until(lambda: is_calm(name))
    c.kill()
    shutil.rmtree(c.data("later"))
    c.start("n0", "n1", "n2")
    time.sleep(3)
    boot()
    got = c.result(id, limit=75)
    said = " ".join(c("status", "--timeout", 5)[2].split())
    code, last = c.running["later"].poll(), c.log("later").splitlines()[-1]
    if code is not None:
        del c.running["later"]
conclude(
    got != digest and f"nothing is served after 75 s: {said}. The new node exited {code}: {last}",
    "the cluster restarted",
)
