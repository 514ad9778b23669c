"""A gradient ends on three nodes. While the pieces of its result wait for the disks, one bit flips
in one of them. Once the job is shown as done, it must bear the loss of any one machine. So if
only one has a sound copy of that piece, that machine is killed. The result must be undisturbed.

The case can't tell the waiting copy from the block's own, so each run flips one copy by lot. It
needs the right to trace its own nodes. `control` flips nothing."""

import contextlib
import os
import re
import shutil
import sys
import time

import numpy as np
from cases.bitflip.kit import CONTROL, flip, heap, result, write
from cases.harness.cluster import cluster
from cases.harness.memory import stopped

SHAPE, BLOCKS = (192, 48, 32), 6
FIELDS = ["tau_in", "tau_out", "tau_close", "v_gate", "gate_width", "sigma_l", "sigma_t"]
rng = np.random.default_rng()


def new_job():
    return {
        "kind": "gradient",
        "grid": {"shape": list(SHAPE), "spacing": 0.3, "blocks": [BLOCKS, 1, 1]},
        "time": {"dt": 0.05, "steps": 32},
        "tissue": {"sigma_l": 0.25, "sigma_t": 0.12, "tau_in": rng.uniform(0.2, 0.4, SHAPE)},
        "differentiate": FIELDS,
        "beat": [
            {
                "stimulus": [{"lo": [0, 0, 0], "hi": [60] * 3, "duration": 2, "amplitude": 0.5}],
                "observed": rng.uniform(0, 3, SHAPE),
            }
        ],
    }


def files(c, id):
    folders = [folder for node in c.nodes for folder in c.data(node).glob("pieces*")]
    return [name for f in folders for name in os.listdir(f) if f"precious-{id}-" in name]


def flip_a_waiting_piece(c, id, pids, values):
    """Takes a piece that has the name of its file, but no file yet. Returns its name and value."""
    with contextlib.ExitStack() as stack:
        for pid in pids:
            stack.enter_context(stopped(pid))
        time.sleep(0.02)  # For the writes that were under way.
        written = " ".join(files(c, id))
        name = re.compile(rb"precious-%s-\d+-\d+-grad_(\w+)-(\d+)=" % id.encode())
        waiting = []
        for pid in pids:
            for first, raw in heap(pid):
                for field, block in {(f.decode(), int(b)) for f, b in name.findall(raw)}:
                    if f"grad_{field}-{block}=" not in written:
                        places = np.flatnonzero(np.frombuffer(raw, float) == values[field][block])
                        waiting += [(pid, first + 8 * int(at), field, block) for at in places]
        if not waiting:
            return None
        pid, place, field, block = waiting[rng.integers(len(waiting))]
        flip(pid, place)
        return f"grad_{field}-{block}=", values[field][block]


def kill_the_only_holder(c, id, pids, piece, value):
    with contextlib.ExitStack() as stack:
        for pid in pids:
            stack.enter_context(stopped(pid))
        holders = [
            node
            for node in c.nodes
            if any(
                value.tobytes() in path.read_bytes()
                for path in c.data(node).glob(f"pieces*/precious-{id}-*{piece}*")
            )
        ]
    if len(holders) == 1:
        c.kill(*holders)
    return holders


with cluster(3) as c:
    flips, end = 0, time.time() + 150
    while flips < (2 if CONTROL else 20) and time.time() < end:
        path = write(c.root / "job", new_job())
        shutil.rmtree(calm := c.root / "calm", ignore_errors=True)
        due = c.one("run", path, "--threads", 2, "--out", calm)
        values = {field: np.load(calm / f"grad_{field}.npy")[16::32, 24, 16] for field in FIELDS}
        id, pids = c.one("submit", path)["id"], [c.pids(node)[0] for node in c.nodes]
        for least in range(12, 72, 6):  # Of the 84 files of the gradients.
            while sum("grad_" in name for name in files(c, id)) < least:
                assert time.time() < end + 60, "the result was not written"
                time.sleep(0.001)
            if flipped := flip_a_waiting_piece(c, id, pids, values):
                flips += 1
                break
        said = c.until(id, lambda s: s["state"] in ("done", "refused"))
        holders = kill_the_only_holder(c, id, pids, *flipped) if flipped else c.nodes
        seen = result(c, id, limit=40)
        if seen is None or seen["digest"] != due["digest"]:
            why = (
                (c.stderr.strip() or "no result").splitlines()[-1]
                if seen is None
                else "another digest"
            )
            print(
                f"bitflip-1 FAILS: after flip {flips} the job was {said['state']}, with the "
                f"recoveries {said['recoveries']} and sound copies on {holders}, but: {why}"
            )
            sys.exit(1)
        if len(holders) == 1:
            c.up()
        c.one("remove", id)
        for node in c.nodes:
            c("cluster", "resume", node)  # A flip that is found bars its machine.
    assert flips > 1, "no piece was caught waiting"
    print(f"bitflip-1 holds: {flips} flips, and every result had the undisturbed digest")
