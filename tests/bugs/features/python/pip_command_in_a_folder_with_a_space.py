"""The command that pip installs must run when the environment's path has a space. ADHEX_WHEEL
names a wheel; by default it is the newest that `./run wheel` has made."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from cases.access.lab import verdict
from cases.harness.cluster import ADHEX

wheel = os.environ.get("ADHEX_WHEEL") or max(
    Path(ADHEX).resolve().parents[1].glob("wheel/adhex-*.whl"), key=os.path.getmtime, default=None
)
assert wheel, "there is no wheel: run `./run wheel`, or set ADHEX_WHEEL"
with tempfile.TemporaryDirectory() as root:
    tools = Path(root, "my env", "bin")
    subprocess.run([sys.executable, "-m", "venv", tools.parent], check=True)
    subprocess.run(
        [tools / "pip", "install", "--quiet", "--no-deps", "--no-index", wheel],
        check=True,
        env={"PATH": os.environ["PATH"]},
    )
    ran = subprocess.run(
        ["bash", "-c", "adhex --version"],
        env={"PATH": f"{tools}:/usr/bin:/bin"},
        capture_output=True,
        text=True,
    )
verdict(
    "pip_command_in_a_folder_with_a_space",
    ran.returncode != 0
    and f"`adhex --version` exits with {ran.returncode}: {ran.stderr.strip().replace(root, '')}",
    ran.stdout.strip(),
)
