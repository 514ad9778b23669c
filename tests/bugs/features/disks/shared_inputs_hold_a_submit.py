"""A second job shares the first one's recordings, and has another conductivity field.

One disk of three makes 200 reads a second, as a hard disk does. With `all`, each does."""

import array
import random
import struct
import sys

from cases.harness.hosts import lab, now, until

CONTROL = "control" in sys.argv[1:]
SHAPE, BEATS, PATIENCE = (32, 32, 32), 4, 150


def field(file, low, span):
    rng, head = (
        random.Random(file.name),
        f"{{'descr': '<f8', 'fortran_order': False, 'shape': {SHAPE}, }}".ljust(117) + "\n",
    )
    values = array.array(
        "d", (low + span * rng.random() for _ in range(SHAPE[0] * SHAPE[1] * SHAPE[2]))
    )
    file.write_bytes(
        b"\x93NUMPY\x01\x00" + struct.pack("<H", len(head)) + head.encode() + values.tobytes()
    )
    return file.name


def job(root, name):
    beats = "".join(
        f'[[beat]]\nobserved="{field(root / f"map{beat}.npy", 2, 10)}"\n'
        f"stimulus=[{{center=[1,1,1],radius=1.2,duration=2,amplitude=0.5}}]\n"
        for beat in range(BEATS)
    )
    (root / f"{name}.toml").write_text(
        f'kind="gradient"\n[grid]\nshape={list(SHAPE)}\nspacing=0.25\nblocks=[8,8,8]\n[time]\n'
        f"dt=0.03\nsteps=100\n"
        f'[tissue]\nsigma_l="{field(root / f"{name}.npy", 0.2, 0.1)}"\nsigma_t=0.1\n{beats}'
    )
    return root / f"{name}.toml"


with lab(3, shim=True) as c:
    leader = c.up()["leader"]
    first = c.one("submit", job(c.root, "first"), limit=120)["id"]
    c.one("cancel", first)  # Its inputs stay for five minutes, and the nodes are idle.
    assert until(
        lambda: all(
            len(list(c.data(node).glob("pieces-*/input-*"))) >= 512 * (BEATS + 1)
            for node in c.nodes
        ),
        90,
    ), "no third copies"
    for node in (
        []
        if CONTROL
        else c.nodes
        if "all" in sys.argv[1:]
        else [next(n for n in c.nodes if n != leader)]
    ):
        c.fail(node, "read", wait_ms=20)  # A node has four reading threads.
    reply = c("submit", job(c.root, "second"), limit=PATIENCE)
    took, status = now() - reply["t0"], c.status(limit=20) or {}
    failure = reply["rc"] != 0
    notes = [
        n["note"] for n in status.get("nodes", []) if n["note"] or n["state"] != "up"
    ] + status.get("warnings", [])
    seen = (
        f"`submit` {'still waits' if reply['rc'] is None else 'exits with ' + str(reply['rc'])} "
        f"after {took:.0f} s; the cluster has {len(status.get('jobs', []))} jobs, and notes "
        f"{notes}"
    )
print(
    f"shared_inputs_hold_a_submit {'FAILS' if failure else 'holds'}: {seen} "
    f"{reply['err'].strip().splitlines()[-1:] if failure else ''}"
)
sys.exit(int(failure))
