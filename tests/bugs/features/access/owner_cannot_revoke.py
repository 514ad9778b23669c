"""root makes a cluster's file, and gives it to the operator's account with a plain `chown NAME`,
which leaves the group. The owner must be able to revoke a user. In the control the group is changed
too. It needs root."""

import os
import subprocess

from cases.clients.desk import CONTROL, scratch, verdict

NOBODY = 65534


def command(*words, **options):
    return subprocess.run([os.environ["ADHEX"], *words], capture_output=True, text=True, **options)


with scratch() as folder:
    named = ["--cluster", "cluster.toml"]
    command("cluster", "init", "--hosts", "127.0.0.1", "--dir", ".", check=True)
    command("user", "add", "ana", "--out", "ana.toml", *named, check=True)
    for path in [folder, *folder.iterdir()]:
        os.chown(path, NOBODY, NOBODY if CONTROL else -1)
    ended = command("user", "revoke", "ana", *named, user=NOBODY, group=NOBODY, extra_groups=[])
    revoked = "ana" in (folder / "cluster.toml").read_text().split("revoked_users")[-1][:20]
verdict(
    [f"revoke exits with {ended.returncode}: {ended.stderr.strip()}"] * (not revoked),
    "the file's owner has revoked the user",
)
