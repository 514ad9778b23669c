"""Each disk of three has room for a gradient's whole result, and a third more. While the job runs,
a node that has none of its blocks is restarted, and is back at once with all its files. The job
must end.

In the control no node is restarted."""

from cases.harness.hosts import lab, until
from cases.ledger.kit import CONTROL, sheet
from cases.records.keepers import conclude, settle

BEAT = "[[beat]]\nobserved=10.0\noffset=0\n"
BEAT += "stimulus=[{center=[2,2,1],radius=1.2,duration=2,amplitude=0.5}]\n"


def mib(c, node, prefix):
    return sum(path.stat().st_size for path in c.data(node).glob(f"pieces-1/{prefix}*")) >> 20


with lab(3, disk_mib=768) as c:
    for node in c.nodes:
        c.start(node, memory="2GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    leader = settle(c)["leader"]
    more = BEAT * 7 + "[resources]\nsave_every=0"  # So no checkpoint takes any room.
    file = sheet(c.root / "job.toml", "gradient", (128, 128, 32), (1, 1, 1), 200, more=more)
    file.write_text('accept=["all"]\n' + file.read_text())
    first = c.result(c.submit(file), limit=200)
    assert until(lambda: len({len(c.pieces(node)) for node in c.nodes}) == 1, 30)
    size = mib(c, "h0", "precious")
    for node in c.nodes:
        c.fill(node, leave_mib=size * 4 // 3)
    id = c.submit(file)
    assert until(lambda: (s := c.status(id)) and s["state"] == "running", 60, 0.05)
    if not CONTROL:
        idle = "h1" if leader == "h2" else "h2"
        c.kill(idle)
        c.start(idle, memory="1MiB")
    assert until(lambda: (s := c.status(id)) and (s["released"] or s["stage"] == "finishing"), 120)
    second, shown = c.result(id, limit=90), until(lambda: c.status(id), 30)
    maps = sorted({name.split("-")[3] for name in c.pieces("h0") if f"precious-{id}-" in name})
    conclude(
        second.get("bits") != first["bits"]
        and f"a result of {size} MiB, with {size * 4 // 3} free on each disk: after 90 s the job "
        f"is {shown['state']} in epoch {shown['epoch']}, at {shown['stage']}. h0 has "
        f"{mib(c, 'h0', f'precious-{id}-')} MiB of it, from the saves {maps}. {shown['warnings']}",
        "the job ended with its bits",
    )
