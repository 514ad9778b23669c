"""A fit loses its caller and keeps its last iteration, beside a finished job.
Every machine is lost, and the archive is restored.
Once `status` has long shown no warning, one bit flips in each job's pack
in the archive. Both must still be there. `control` leaves out the loss and the restore."""

import subprocess
import sys
import time

from cases.vault.kit import CONTROL, job, lab, long_fit, until

CALLER = "import adhex, sys; adhex.Cluster(sys.argv[1]).run(sys.argv[2])"

with lab() as c:
    done = c.submit(job(c.root / "job"))
    fit = str(int(done) + 1)
    with subprocess.Popen([sys.executable, "-c", CALLER, c.file, long_fit(c.root / "fit")]) as p:
        try:
            assert until(lambda: (s := c.status(fit)) and len(s["history"]) > 2)
        finally:
            p.kill()
    assert until(lambda: any("its caller has gone" in c.log(n) for n in c.nodes))
    print(c.status(fit)["reason"])
    before = c.result(done), c.result(fit, "--preview")
    assert "exit" not in str(before), before
    assert until(lambda: c.status(fit)["archive"]["has"] == "the result") and c.catch_up()
    if not CONTROL:
        c.bring_back()
    time.sleep(20)
    assert until(lambda: (s := c.catch_up()) and not s["warnings"])
    files = sum(len([*c.data(n).glob(f"pieces-1/precious-{fit}-*")]) for n in c.nodes)
    for id in done, fit:
        pack = min(c.archive.glob(f"cluster/*/{int(id):012}-*/result-*.pack"))
        content = bytearray(pack.read_bytes())
        content[0] ^= 1
        pack.write_bytes(content)
    after = c.result(done), c.result(fit, "--preview")
seen = f"with no warning, the nodes had {files} files of the fit; {before} became {after}"
print(f"stewards-3 {'holds' if after == before else 'FAILS'}: {seen}")
sys.exit(after != before)
