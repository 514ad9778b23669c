"""Every computation on one of four nodes hangs, from a fit's third iteration on. The other three
are sound, so the fit must end with the undisturbed digest. Today it takes three minutes to be
refused."""

from cases.harness.cluster import cluster
from cases.recovery.tools import fit, job, result, sicken, verdict, wait

with cluster(4) as c:
    path = job(c.root / "job.toml", "fit", shape=(48, 48, 16), steps=700, more=fit(10))
    calm = result(c, c.one("submit", path)["id"])
    hang = sicken(c, "n3")
    id = c.one("submit", path)["id"]
    s = wait(c, id, lambda s: len(s["history"]) > 3, 60)
    assert "n3" in s["nodes"] and s["state"] == "running", s
    hang.touch()
    s = wait(c, id, lambda s: False, 200)
    seen = result(c, id) if s["state"] == "done" else None
    preview = result(c, id, "--preview", limit=10)
verdict(
    seen and seen["digest"] == calm["digest"],
    f"the fit is {s['state']} in epoch {s['epoch']}. {s['reason']}"
    + (f". Its preview: {preview}" if isinstance(preview, str) else ""),
)
