"""One node of five is dead, and a fit runs on the others. Every `result --preview` must return,
at the latest once the fit has ended.

With `control` no node is dead."""

import subprocess

import numpy as np
from cases.core.kit import CONTROL, state_of, until
from cases.harness.cluster import cluster
from cases.recovery.tools import fit, job, now, result, status, verdict, wait

SHAPE = (40, 40, 4)

with cluster(5) as c:
    distance = np.linalg.norm(0.25 * np.moveaxis(np.indices(SHAPE), 0, -1) - [5, 5, 0.4], axis=-1)
    np.save(c.root / "map.npy", distance / 0.3 + np.random.default_rng(0).normal(0, 0.3, SHAPE))
    path = job(
        c.root / "job.toml",
        "fit",
        SHAPE,
        700,
        (4, 4, 1),
        more=fit(3000).replace("0.005", "0.00001"),
    )
    path.write_text(
        path.read_text()
        .replace("observed=10.0", 'observed="map.npy"')
        .replace('"coarse-grid","unreached-tissue"', '"all"')
    )
    if not CONTROL:
        c.kill("n4")
        assert until(lambda: state_of(c, "n4") == "down", 20)
    id = c.one("submit", path)["id"]
    wait(c, id, lambda s: len(s["history"]) > 2, 60)
    end, returned, slow = now() + 60, 0, None
    while not slow and returned < 150 and now() < end and status(c, id)["state"] == "running":
        preview = c.start("result", id, "--preview", "--out", c.root / f"preview-{returned}")
        try:
            preview.communicate(timeout=10)
            assert preview.returncode == 0
            returned += 1
        except subprocess.TimeoutExpired:
            slow = preview
    c.one("stop", id)
    whole = result(c, id)
    assert isinstance(whole, dict), whole
    if slow:
        try:
            slow.communicate(timeout=40)
        except subprocess.TimeoutExpired:
            slow.kill()
            verdict(
                False,
                f"preview {returned + 1} still waited 40 s after the fit had ended and its "
                f"result had been fetched: "
                + (slow.communicate()[1].strip().splitlines() or ["it says nothing"])[-1],
            )
        assert slow.returncode == 0
verdict(True, f"{returned + bool(slow)} previews returned")
