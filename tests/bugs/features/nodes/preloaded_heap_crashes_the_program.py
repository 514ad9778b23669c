"""The environment preloads oneTBB's allocator, as some Python distributions and clusters' modules
advise. 0.5.0 runs under it.

A small job must give the result that it gives without. The control preloads jemalloc. apt fetches
both into the case's own folder."""

import json
import os
import subprocess
import sys

from cases.harness.cluster import job
from cases.reported import kit

with kit.scratch() as folder:
    package, library = (
        ("libjemalloc2", "libjemalloc.so.2")
        if kit.CONTROL
        else ("libtbbmalloc2", "libtbbmalloc_proxy.so.2")
    )
    subprocess.run(["apt-get", "download", package], check=True, capture_output=True)
    subprocess.run(["dpkg-deb", "-x", next(folder.glob("*.deb")), folder], check=True)
    library = next(folder.rglob(library))
    preloading = os.environ | {"LD_PRELOAD": str(library), "LD_LIBRARY_PATH": str(library.parent)}
    subprocess.run(
        [sys.executable, "-c", "import numpy"], env=preloading, check=True, capture_output=True
    )

    def run(out, environment):
        words = ["run", job("job.toml"), "--threads", "1", "--out", out, "--json"]
        done = subprocess.run(
            [os.environ["ADHEX"], *words],
            env=environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        return done.returncode, json.loads(done.stdout.splitlines()[-1])[
            "digest"
        ] if done.returncode == 0 else done.stderr[-200:]

    plain, preloaded = run("plain", os.environ), run("preloaded", preloading)
    assert plain[0] == 0, plain
    kit.verdict(
        "reported-8",
        preloaded != plain,
        f"with {library.name} it ends with {preloaded}, and without it with {plain}",
    )
