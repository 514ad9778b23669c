"""`result --preview` of a gradient that waits between its passes must be refused, or be marked
as a preview. With `control` the running gradient is one that does not pause."""

import adhex
import adhex.jax
import jax
from cases.audit.kit import CONTROL, paced, until, verdict
from cases.harness.cluster import cluster

jax.config.update("jax_enable_x64", True)
job = paced((24, 16, 4), 600)
job["grid"]["blocks"] = [2, 2, 1]
with cluster(3) as c:
    c.one("user", "add", "ana", "--out", c.root / "ana.toml")
    hers = adhex.Cluster(c.root / "ana.toml")
    if CONTROL:
        job["beat"][0]["observed"], job["time"]["steps"] = 5.0, 1_000_000
        hers.submit(job)
    else:
        times, backward = jax.vjp(
            adhex.jax.activation_maps(job, ["sigma_l"], hers, unreached=0.0), 0.3
        )
    [running] = until(lambda: [j for j in hers.status()["jobs"] if j["state"] == "running"], 10)
    code, lines = c(
        "result",
        running["id"],
        "--preview",
        "--out",
        c.root / "out",
        "--cluster",
        c.root / "ana.toml",
    )
    status = hers.future(running["id"]).status()
    hers.close()
info = lines[-1]
partial = code == 0 and not status["released"] and (not info["preview"] or info["digest"])
verdict(
    partial
    and f"a {info['kind']} job that is {status['state']} gives exit code 0, preview = "
    f"{info['preview']}, a digest, the loss {info['loss']}, "
    f"a balanced receipt of {info['receipt']['applied']} contributions, and only {info['outputs']}",
    f"exit code {code}, and nothing passes for a result",
)
