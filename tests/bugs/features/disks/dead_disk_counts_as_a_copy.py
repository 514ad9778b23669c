"""Three of six disks die, one after another, under nodes that go on running. Each time `status`
names the disk, and the cluster gets a minute to make the copies again.

In the control each node dies with its disk."""

import collections
import errno
import os
import sys

from cases.harness.hosts import job, lab, now, until

CONTROL, JOBS, PATIENCE = "control" in sys.argv[1:], 5, 60


def holders(c, nodes):
    found = collections.defaultdict(list)
    for node in nodes:
        for folder in c.data(node).glob("pieces-*"):
            for name in os.listdir(folder):
                if name.startswith(("input-", "precious-")):
                    found[name].append(node)
    return found


def is_named(c, node):
    return any(
        n["name"] == node and (n["state"] != "up" or "defective" in n["note"])
        for n in (c.status() or {}).get("nodes", [])
    )


with lab(6, shim=True) as c:
    c.up()
    files = [
        job(c.root / f"job{seed}", shape=(32, 32, 32), steps=40, blocks=(8, 8, 8), seed=seed)
        for seed in range(JOBS)
    ]
    for file in files:
        file.write_text('accept=["unreached-tissue","no-capture","clock"]\n' + file.read_text())
    ids = [c.submit(file) for file in files]
    assert until(lambda: (c.status(ids[-1]) or {}).get("released"), 180), "the jobs did not end"
    assert until(lambda: all(len(nodes) >= 3 for nodes in holders(c, c.nodes).values()), 120, 1), (
        "no third copies"
    )
    pieces, sound, steps = holders(c, c.nodes), list(c.nodes), []
    victims = collections.Counter(tuple(nodes[:3]) for nodes in pieces.values()).most_common(1)[0][
        0
    ]

    def copies():
        return collections.Counter(
            len(found[name]) for found in [holders(c, sound)] for name in pieces
        )

    for node in victims:
        assert until(lambda: c.whole(sound, 3), 60), "the keepers are not whole"
        sound.remove(node)
        c.kill(node) if CONTROL else c.fail(node, "read,write,fsync", errno.EIO)
        assert until(lambda node=node: is_named(c, node), 90), "status does not name the disk"
        since = now()
        until(lambda: min(copies()) >= 3, PATIENCE, 1)
        steps.append(
            f"{now() - since:.0f} s after {node} was named, "
            f"{sum(n for k, n in copies().items() if k < 3)} lacked a copy"
        )
    lost, fetched = (
        copies()[0],
        [c("result", id, "--out", c.root / f"result{id}", limit=30)["rc"] for id in ids[-2:]],
    )
    failure = lost > 0 or any(fetched) or None in fetched
print(
    f"dead_disk_counts_as_a_copy {'FAILS' if failure else 'holds'}: of {len(pieces)} pieces, "
    f"{'; '.join(steps)}. {lost} have no copy left. `result` exits with {fetched}"
)
sys.exit(int(failure))
