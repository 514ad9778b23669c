"""The first of two beats is run again densely. In the second, both copies of a saved piece of
the first are lost, so the job goes back to its start. `result.json` must still have the
undisturbed figures."""

from cases.harness.cluster import cluster
from cases.recovery.tools import ESTIMATED, job, result, save_last_time, verdict, wait

with cluster(3) as c:
    path = job(
        c.root / "job.toml",
        "forward",
        shape=(160, 32, 16),
        steps=4200,
        blocks=(3, 1, 1),
        beats=2,
        stimulus=",start=70",
        more="[resources]\nsave_every=256\n",
    )
    text = path.read_text().replace("[time]", f"[time]\ntolerance={ESTIMATED}")
    path.write_text(text.replace("observed=10.0\noffset=0\n", ""))
    c.one("result", c.one("submit", path)["id"], "--out", c.root / "truth")
    save_last_time(c.root / "truth", c.root / "near.npy")
    path.write_text(text.replace('"forward"', '"gradient"').replace("10.0", '"near.npy"', 1))
    calm = result(c, c.one("submit", path)["id"])
    id = c.one("submit", path)["id"]
    s = wait(c, id, lambda s: s["saved_beat"] == 1, 60)
    c.kill(*c.nodes)
    assert s["state"] == "running" and calm["dense_reruns"] >= 1, (s, calm["dense_reruns"])
    for file in (
        files := [f for n in c.nodes for f in c.data(n).glob(f"pieces-1/*-{id}-*-activation_0-0*")]
    ):
        file.unlink()
    assert files and c.up()[0] == 0
    seen = result(c, id, limit=90)
verdict(
    (seen["digest"], seen["dense_reruns"]) == (calm["digest"], calm["dense_reruns"]),
    f"dense_reruns is {seen['dense_reruns']}, and {calm['dense_reruns']} undisturbed; the digest "
    f"is " + ("the same" if seen["digest"] == calm["digest"] else "another"),
)
