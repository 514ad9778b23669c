"""Three jobs are submitted to one queue: a long one with a tiny result, one whose result takes nine
tenths of the room, and one with inputs of a fifth of it. The disks also hold other files, which
never change. Each result is removed as soon as it can be. operating.md says that a later job leaves
room for the results of earlier ones: `submit` waits to send new inputs. So all must end.
With the word `control`, the third is submitted only once the second has ended."""

import time

import numpy as np
from cases.bounds.kit import CONTROL, forward, why
from cases.harness.hosts import lab, until
from cases.known.kit import end

SHAPE = [128, 128, 64]  # An array takes 8 MiB.


def state(id):
    return (c.status(id) or {}).get("state")


with lab(3, disk_mib=768) as c:
    c.up()
    time.sleep(5)
    for node in c.nodes:
        c.fill(node, 100)  # Two copies of 145 MiB fit.
    tissue = {}
    for seed, (name, value) in enumerate(
        {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6}.items()
    ):
        tissue[name] = f"{name}.npy"
        np.save(c.root / name, value * np.random.default_rng(seed).uniform(0.9, 1, SHAPE))
    keys = {"blocks": [4, 4, 2], "resources": {"save_every": 0}}
    third = forward(c.root / "c.json", SHAPE, tissue=tissue, **keys)
    time.sleep(15)  # Until the nodes have told of their room.
    first = c.submit(forward(c.root / "a.json", [16] * 3, steps=10**7, blocks=[1, 1, 1]))
    assert until(lambda: state(first) == "running", 20)
    second = c.submit(forward(c.root / "b.json", SHAPE, 16, **keys))
    submit = None if CONTROL else c.spawn("submit", third)
    time.sleep(30)
    taken = submit and submit.poll() == 0
    c.one("cancel", first)  # It stands for a job that ends now.
    c.one("remove", first)
    faults = []
    if until(lambda: state(second) == "done", 120, 1):
        c.one("remove", second)
        assert (submit or c.spawn("submit", third)).wait(90) == 0
        assert until(lambda: state(3) == "done", 90, 1), c.status(3)
    else:
        s = c.status(second)
        assert taken and "full" in why(s), s
        faults = [
            f"the third job was taken at once. 120 s after the first was removed, the second is "
            f"{s['state']} ({why(s)}), and the third is {state(3)} ({why(c.status(3))}). "
            "There is no result to remove"
        ]
end(faults, "all jobs ended")
