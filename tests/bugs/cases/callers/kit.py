"""What the callers' cases share: the clients' desk, and the command."""

import json
import subprocess
from pathlib import Path

from cases.harness.cluster import ADHEX


def command(*words):
    """The exit code, and the last line of --json."""
    done = subprocess.run(
        [ADHEX, *map(str, words), "--json"], capture_output=True, text=True, timeout=300
    )
    return done.returncode, json.loads(done.stdout.splitlines()[-1])


def write(name, keys):
    Path(name).write_text(json.dumps(keys))
    return name
