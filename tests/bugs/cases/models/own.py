"""What these cases share: jobs as dictionaries, and plug-ins that are built for one case."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from cases.numerics.jobs import ADHEX

CONTROL = sys.argv[1:] == ["control"]
os.environ.pop("ADHEX_MODELS", None)


def install(source):
    """Makes it the only plug-in. Returns the message if it is refused with exit code 2, and else
    nothing."""
    folder = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    os.environ.pop("ADHEX_MODELS", None)
    (folder / "model.hpp").write_text(source)
    built = subprocess.run(
        [ADHEX, "models", "build", folder / "model.hpp", "--out", folder / "models"],
        capture_output=True,
        text=True,
        timeout=240,
    )
    if built.returncode == 2:
        return built.stderr.strip().splitlines()[-1]
    assert built.returncode == 0, built.stderr
    os.environ["ADHEX_MODELS"] = str(folder / "models")
    return None
