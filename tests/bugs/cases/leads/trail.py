"""What these cases share. It builds on operator/ops.py, and needs what that needs."""

import os


def files(c, hosts, start=""):
    """The names of these hosts' pieces, which may come and go meanwhile."""
    folders = [c.data(host) / "pieces-1" for host in hosts]
    return {
        name
        for folder in folders
        if folder.exists()
        for name in os.listdir(folder)
        if name.startswith(start) and name[0] != "."
    }
