"""The operator names cluster.toml by a symbolic link, revokes a user, and restarts the nodes.
The user is turned away, or `revoke` refuses the link. The control names the file itself."""

import sys

from cases.harness.cluster import cluster

with cluster(3) as c:
    real, link, ada = c.dir / "cluster.toml", c.root / "cluster.toml", c.root / "ada.toml"
    link.symlink_to(real)
    named = real if "control" in sys.argv[1:] else link
    c.one("user", "add", "ada", "--cluster", named, "--out", ada)
    c.one("status", "--cluster", ada)
    revoked, _ = c("user", "revoke", "ada", "--cluster", named)
    c.one("cluster", "down", "--dir", c.dir)
    assert c.up()[0] == 0
    served, _ = c("status", "--cluster", ada, "--timeout", 5)
    holds = revoked == 2 or (revoked == 0 and served != 0)
    words = (
        f"`revoke` exits with {revoked}, the link is "
        f"{'kept' if link.is_symlink() else 'now a copy'}, and after a restart ada's `status` "
        f"exits with {served}"
    )

print(f"revocation_replaces_a_link {'holds' if holds else 'FAILS'}: {words}")
sys.exit(not holds)
