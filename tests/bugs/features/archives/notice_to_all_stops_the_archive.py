"""Jobs are confirmed, and then every node gets 30 s of notice. The archive is sound all along.
After the notice the disks go, and new nodes restore from the archive. The control gives no notice,
and takes the machines away after the same time."""

import time

from cases.harness import jobs
from cases.racks.kit import CONTROL, fleet, until, verdict

NODES = ["n0", "n1", "n2"]
with fleet(3, archive=True) as f:
    for node in NODES:
        f.start(node, notice=30)
    assert f.calm(), f.last
    files = [jobs.write(f.root / "jobs", f"deep-{number}") for number in range(8)]
    confirmed = set()
    for process in [f.spawn("submit", file) for file in files]:
        out = process.communicate()[0]
        assert process.returncode == 0 and '"saved":true' in out, out
        confirmed.add(out.split('"')[3])
    if not CONTROL:
        f.notice(*NODES)
    time.sleep(24)
    said = f.status()
    print("after 24 s:", said and said["archive"], said and said["warnings"])
    until(lambda: not f.living(), 6)
    f.destroy(*NODES)

    for node in NODES:
        f.start(node)
    assert until(lambda: (s := f.status()) and len(s["nodes"]) == 3, 60)
    restore = ["records", "restore", "--archive", "--data", f.data("n0")]
    assert until(lambda: f(*restore)[0] == 0 or "no job" in f.stderr, 40), f.stderr
    assert until(f.status, 60)
    lost = sorted(id for id in confirmed if not f.status(id, timeout=20))
verdict(lost, f"{len(lost)} of {len(confirmed)} jobs confirmed 28 s before the end are lost {lost}")
