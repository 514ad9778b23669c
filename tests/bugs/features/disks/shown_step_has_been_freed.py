"""A forward job saves often, while a machine that it does not compute on restarts now and then, and
one link between two others is cut. The step that `status` shows as saved must be on two disks.

In the control nothing restarts."""

import time

from cases.harness.hosts import lab, now, until
from cases.ledger.kit import CONTROL, files, sheet
from cases.records.keepers import conclude, finish, settle

with lab(5) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    settle(c)
    for seed in range(3):
        finish(c, seed)
    more = "[resources]\nsave_every=2048"
    file = sheet(c.root / "job.toml", "forward", (64, 64, 16), (1, 1, 1), 1_000_000, more=more)
    file.write_text('accept=["all"]\n' + file.read_text().replace("observed=10.0\noffset=0\n", ""))
    id, every = c.submit(file), c.one("check", file)["round_steps"]
    assert until(lambda: (s := c.status(id)) and s["saved_step"], 60)
    leader = until(c.status, 30)["leader"]
    c.cut(["h3"], ["h2" if leader == "h1" else "h1"])
    gone, polls = {}, 0
    for _ in range(4):
        if not CONTROL:
            c.kill("h4")
            c.start("h4")
        end = now() + 8
        while now() < end:
            first = c.status(id)
            states = [name for node in c.nodes for name in files(c, [node], "checkpoint-*-state.")]
            second = c.status(id)
            if not first or not second or first["saved_step"] != second["saved_step"]:
                continue
            polls += 1
            saves = {int(name.split("state.")[1].split("-")[0]) for name in states}
            step = first["saved_step"]
            if step // every not in saves:
                gone.setdefault(step, []).append(now())
            time.sleep(0.02)
    longest = max((times[-1] - times[0] for times in gone.values()), default=0)
    words = (
        f"in {sum(map(len, gone.values()))} of {polls} looks, the step shown as saved was on no "
        f"disk: {sorted(gone)}, for up to {longest:.1f} s"
    )
    conclude(gone and words, words)
