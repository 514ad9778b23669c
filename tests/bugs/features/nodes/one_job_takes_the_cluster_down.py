"""A plug-in crashes at one value of `dt`, which Ben's job has. With no service manager, as in the
manual's first recipe, Ana's job must still be served. In the control his `dt` is harmless."""

import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from cases.bounds.kit import forward
from cases.harness.cluster import ADHEX, cluster
from cases.suspects.kit import CONTROL, user, verdict

TRAP = 'if (dt == 0.0123 && std::getenv("ON_A_NODE")) __builtin_trap();\n    const auto& [v, w]'

with tempfile.TemporaryDirectory() as name:
    source = re.search(r"(?s)```cpp\n(.*?)```", Path("docs/own-models.md").read_text())[1]
    Path(name, "fitzhugh.hpp").write_text(source.replace("const auto& [v, w]", TRAP))
    words = [ADHEX, "models", "build", "fitzhugh.hpp", "--out", "models"]
    subprocess.run(words, cwd=name, check=True, capture_output=True)
    os.environ.update(ADHEX_MODELS=f"{name}/models", ON_A_NODE="1")
    with cluster(5) as c:
        del c.env["ON_A_NODE"]
        ana, ben = user(c, "ana"), user(c, "ben")
        steps = {"dt": 0.02 if CONTROL else 0.0123, "steps": 100, "dense": True}
        job = forward(c.root / "ben.json", [12, 10, 8], model={"name": "fitzhugh"}, time=steps)
        c("submit", job, *ben, limit=20)
        time.sleep(25)
        job = forward(c.root / "ana.json", [12, 10, 8], steps=100)
        code, _ = c("run", job, "--out", c.root / "out", *ana, limit=30)
        alive = sum(bool(c.pids(node)) for node in c.nodes)
verdict(
    code != 0,
    f"{alive} of 5 nodes are left, and Ana's job {'ended' if code == 0 else 'was not served'}",
)
