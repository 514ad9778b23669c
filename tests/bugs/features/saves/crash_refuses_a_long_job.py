"""A gradient of 10,000,000 steps with just over the least memory that `check` gives, so with
short segments, is saved past step 2,200,000. Its node is killed and restarted once. The job must
go on from its save, and save again. The saved step must never fall.

With `control` no node is killed."""

from cases.core.kit import CONTROL
from cases.harness.cluster import cluster
from cases.recovery.tools import restart, verdict, wait

JOB = (
    'kind="gradient"\naccept=["all"]\n[grid]\nshape=[16,8,1]\nspacing=0.25\nblocks=[1,1,1]\n'
    "[time]\ndt=0.001\nsteps=10000000\nround_steps=1\ndense=true\n"
    "[tissue]\nsigma_l=0.3\nsigma_t=0.1\n[[beat]]\nobserved=10.0\n"
    "stimulus=[{center=[1,1,0],radius=1.2,duration=2,amplitude=0.5}]\n"
)


def went_on(s):
    """Also notes each fall. A save that is only held is still shown, so the step that is
    computed counts too."""
    global saved
    if (s["saved_step"] or 0) < saved:
        falls.append(f"The saved step fell from {saved} to {s['saved_step']}.")
    if s["stage"] == "forward" and 0 < s["step"] < before["saved_step"]:
        falls.append(f"It went back to step {s['step']}.")
    saved = max(saved, s["saved_step"] or 0)
    return (
        (CONTROL or s["epoch"] > before["epoch"])
        and s["step"] > before["step"] + 200_000
        and saved > before["step"] + 100_000
    )


with cluster(4) as c:
    file = c.root / "job.toml"
    file.write_text(JOB)
    memory = c.one("check", file)["least_memory"] * 1044 // 1000
    file.write_text(JOB + f"[resources]\nmemory_per_node={memory}\n")
    code, lines = c("submit", file)
    if code == 2:
        verdict(
            False,
            f"the job is refused with {memory} bytes, which is over its least: "
            f"{lines[-1]['error']}",
        )
    id = lines[-1]["id"]
    before = wait(c, id, lambda s: (s["saved_step"] or 0) > 2_200_000, 90)
    if before["state"] == "refused":
        verdict(False, f"the job is refused before any kill: {before['reason']}")
    assert before["state"] == "running" and before["saved_step"] > 2_200_000, before
    saved, falls = before["saved_step"], []
    if not CONTROL:
        c.kill(before["nodes"][0])
        restart(c, before["nodes"][0])
    s = wait(c, id, went_on, 170)
    holds = s["state"] == "running" and went_on(s) and not falls
    stalls = sum(
        (c.data(n).parent / "log").read_text().count("can't answer. It is marked down")
        for n in c.nodes
    )
verdict(
    holds,
    f"saved at step {before['saved_step']}, the job is {s['state']} at step {s['step']} in epoch "
    f"{s['epoch']}, "
    f"and sound nodes were marked down {stalls} times. "
    + " ".join([*falls[:1], s["reason"]]).strip(),
)
