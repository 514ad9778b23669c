"""A result is released, and has three copies. One bit then flips in the leader's list of that
result's items. The records on the disks are sound. The result must stay until it is removed, so a
restart of the nodes must bring it back at the latest.

It needs the right to trace its own node. `control` flips nothing."""

import ctypes
import re
import struct
import sys
import time
from pathlib import Path

from cases.harness.cluster import cluster, job
from cases.harness.hosts import until
from cases.harness.memory import LIBC, copy, stopped

ITEM = "grad_sigma_l"


def places_of_name(pid, id, epoch, save):
    """In each list of the result's ItemIds, where grad_sigma_t follows. Short names lie within."""
    numbers = re.escape(struct.pack("QII", id, epoch, save))
    item = numbers + b".{16}(?=" + ITEM.encode() + b"\0.{35}grad_sigma_t\0)"
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        copy(LIBC.process_vm_readv, pid, first, heap := ctypes.create_string_buffer(end - first))
        yield from (first + found.end() for found in re.finditer(item, heap.raw, re.DOTALL))


with cluster() as c:
    c.env["ADHEX_ACCEPT"] = "all"

    def copies():
        return [p for n in c.nodes for p in c.data(n).glob(f"pieces-1/precious-*-{ITEM}-0=*")]

    def change(place, old, new):
        with stopped(leader):
            copy(LIBC.process_vm_readv, leader, place, name := ctypes.create_string_buffer(12))
            if name.raw == old + ITEM[1:].encode() and "control" not in sys.argv:
                copy(LIBC.process_vm_writev, leader, place, ctypes.create_string_buffer(new, 1))

    id = c.one("submit", job(c.root / "job.toml", steps=600))["id"]
    first = c.one("result", id, "--out", c.root / "first")
    assert first["saved"] and until(lambda: len(copies()) == 3, 30)
    numbers = [int(n) for n in copies()[0].name.split("-")[1:4]]
    leader = c.pids(c.one("status")["leader"])[0]
    places = list(places_of_name(leader, *numbers))
    assert places, "the leader does not have the item"
    # Freed memory has stale copies, so they are tried one at a time.
    for place in places[:1] if "control" in sys.argv else places:
        change(place, b"g", b"f")
        if until(lambda: not copies(), 20):
            break
        change(place, b"f", b"g")
    time.sleep(2)
    c.kill(*c.nodes)
    c.up()
    code, _ = c("result", id, "--out", c.root / "again", "--timeout", 30)
    print(
        f"bits-4 {'FAILS' if code != 0 else 'holds'}: {len(copies())} of 3 copies are left, and "
        "after a "
        f"restart `result` exits with {code} ({len(places)} places): {c.stderr.strip()[-200:]!r}"
    )
    sys.exit(code != 0)
