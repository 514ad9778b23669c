"""The environment has the oldest series of VTK that pyproject.toml allows for `adhex[heart]`. pip
fetches it into the case's own folder.

`adhex.heart` and `adhex.mesh` must start. The control has VTK 9.3. Run it from the project's root.
"""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

from cases.reported import kit

needs = tomllib.loads(Path("pyproject.toml").read_text())["project"]["optional-dependencies"][
    "heart"
]
oldest = "9.3" if kit.CONTROL else re.search(r"vtk>=(\d+\.\d+)", " ".join(needs))[1]
with kit.scratch() as folder:
    subprocess.run(
        [
            sys.executable,
            "-m",
            "pip",
            "install",
            "--no-deps",
            "--target",
            folder,
            f"vtk=={oldest}.*",
        ],
        check=True,
        capture_output=True,
    )
    environment = os.environ | {"PYTHONPATH": f"{folder}{os.pathsep}{os.environ['PYTHONPATH']}"}
    ends = [
        subprocess.run(
            [sys.executable, "-m", f"adhex.{tool}", "--help"],
            env=environment,
            capture_output=True,
            text=True,
        )
        for tool in ("heart", "mesh")
    ]
    last = (ends[0].stderr.strip().splitlines() or [""])[-1].split(" (")[0]
    kit.verdict(
        "reported-11",
        any(end.returncode for end in ends),
        f"with VTK {oldest} they exit with {[end.returncode for end in ends]}. {last}",
    )
