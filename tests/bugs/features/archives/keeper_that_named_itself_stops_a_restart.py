"""A machine is added as the manual says, with no --name, and becomes a keeper. In a power cut its
disk is emptied. The cluster must restart unattended, as it does with any one bad disk.
With `flip`, one bit of the name in `identity` flips instead. `control` starts it with --name."""

import shutil
import subprocess
import sys

from cases.vault.kit import CONTROL, free_ports, job, lab, until

with lab(archive=False) as c:
    c.data("added").parent.mkdir()
    words = [c.program, "node", "--cluster", c.file, "--data", c.data("added"), "--threads=1"]
    words += ["--memory=512MiB", f"--address=127.0.0.1:{free_ports()}", *["--name=d0"] * CONTROL]

    def boot():
        with open(c.data("added").parent / "log", "a") as log:
            c.running["added"] = subprocess.Popen(words, stderr=log, start_new_session=True)

    id = c.submit(job(c.root / "job"))
    digest = c.result(id)
    boot()
    assert until(lambda: (s := c.status()) and len(s["nodes"]) == 4)
    identity = c.data("added") / "identity"
    name = identity.read_text().split()[1]
    c.stop("n2")  # A reboot of over 10 s gives its seat to the added machine.
    assert until(lambda: (s := c.status()) and name in s["keepers"] and "n2" not in s["keepers"])
    c.start("n2")
    assert until(
        lambda: (
            (s := c.status())
            and all(n["state"] == "up" for n in s["nodes"])
            and name in s["keepers"]
            and not s["warnings"]
        )
    )
    c.kill()
    if "flip" in sys.argv:
        identity.write_text(identity.read_text().replace(name, chr(ord(name[0]) ^ 1) + name[1:], 1))
    else:
        shutil.rmtree(c.data("added"))
    c.start()
    boot()
    got = c.result(id, limit=75)
    said = c("status", "--timeout", 5)[2].strip()
    if c.running["added"].poll() is not None:
        del c.running["added"]
        said += " The node ended: " + c.log("added").splitlines()[-1]
if got == digest:
    print("stewards-2 holds: the cluster restarted by itself")
else:
    print("stewards-2 FAILS: nothing is served after 75 s:", *said.split())
sys.exit(got != digest)
