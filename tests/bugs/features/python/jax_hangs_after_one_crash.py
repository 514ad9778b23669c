"""The node of a paused gradient dies while JAX fetches the maps. The gradient must come from the
other nodes. `control` kills none."""

import json
import subprocess
import sys

import adhex
from cases.audit.kit import CONTROL, paced, until, verdict
from cases.harness.cluster import cluster

CALLER = """
import adhex, adhex.jax, jax, json, sys

jax.config.update("jax_enable_x64", True)
maps = adhex.jax.activation_maps(
    json.loads(sys.argv[2]), ["sigma_l"], adhex.Cluster(sys.argv[1]), unreached=0.0
)
print(jax.grad(lambda sigma: maps(sigma).sum())(0.3))
"""
job = paced((160, 160, 96), 80)
job["grid"]["blocks"] = [8, 8, 4]


def attempt():
    """What the caller last said, if it hangs."""
    with cluster(4, "2GiB") as c, open(c.root / "said", "w+") as said:
        watched = adhex.Cluster(c.dir / "cluster.toml")
        caller = subprocess.Popen(
            [sys.executable, "-c", CALLER, c.dir / "cluster.toml", json.dumps(job)],
            stdout=subprocess.DEVNULL,
            stderr=said,
        )
        try:

            def paused():
                return [j for j in watched.status()["jobs"] if j["waits_for"] == "its cotangent"]

            found = until(lambda: caller.poll() is not None or paused(), 60, 0.001)
            if isinstance(found, list) and found and not CONTROL:
                c.kill(
                    next(
                        (node for node in found[0]["nodes"] if node != found[0]["leader"]),
                        found[0]["nodes"][0],
                    )
                )
            if until(lambda: caller.poll() is not None, 70):
                return (
                    caller.returncode != 0
                    and f"it exits with {caller.returncode}: {(c.root / 'said').read_text()[-200:]}"
                )
            return "jax.grad still waits 70 s after one of four nodes died: " + "".join(
                (c.root / "said").read_text().splitlines()[-1:]
            )
        finally:
            caller.kill()


verdict(next(filter(None, (attempt() for _ in range(3))), None), "the gradient came three times")
