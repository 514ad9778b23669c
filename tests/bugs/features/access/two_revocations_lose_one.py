"""Every `adhex user revoke` that exits with 0 must be in cluster.toml, also when several run at
once or the file is reached by a link."""

import subprocess
import tempfile
import tomllib
from pathlib import Path

from cases.access.lab import verdict
from cases.harness.cluster import ADHEX

with tempfile.TemporaryDirectory() as root:
    file, link = Path(root, "lab/cluster.toml"), Path(root, "link.toml")
    subprocess.run(
        [ADHEX, "cluster", "init", "--hosts", "127.0.0.1", "--dir", file.parent],
        check=True,
        capture_output=True,
    )

    def revoke(name, cluster):
        return subprocess.Popen(
            [ADHEX, "user", "revoke", name, "--cluster", cluster], stderr=subprocess.DEVNULL
        )

    confirmed = []
    for turn in range(20):
        both = {name: revoke(name, file) for name in (f"ada{turn}", f"bob{turn}")}
        confirmed += [name for name, command in both.items() if command.wait() == 0]
    link.symlink_to(file)
    by_link = revoke("eve", link).wait() == 0
    revoked = tomllib.loads(file.read_text()).get("revoked_users", [])
faults = (
    [f"{lost} of {len(confirmed)} confirmed revocations are not in the file"]
    if (lost := len(set(confirmed) - set(revoked)))
    else []
)
faults += ["one through a link replaces the link, and leaves the nodes' file as it was"] * (
    by_link and "eve" not in revoked
)
verdict(
    "two_revocations_lose_one",
    "; ".join(faults),
    f"all {len(confirmed)} confirmed revocations are in the file",
)
