"""What the store's cases share: a throw-away local cluster, and its pieces. ADHEX names the
program."""

import array
import random
import struct
import sys
import time

CONTROL = "control" in sys.argv[1:]


def until(test, limit, pause=0.3):
    """What `test` gives, once it is true, or else None."""
    end = time.time() + limit
    while time.time() < end:
        if found := test():
            return found
        time.sleep(pause)


def field(file, shape, low=0.2, span=0.1):
    """Writes an array that follows from the file's name, and returns that name."""
    rng, head = (
        random.Random(file.name),
        f"{{'descr': '<f8', 'fortran_order': False, 'shape': {tuple(shape)}, }}".ljust(117) + "\n",
    )
    values = array.array(
        "d", (low + span * rng.random() for _ in range(shape[0] * shape[1] * shape[2]))
    )
    file.write_bytes(
        b"\x93NUMPY\x01\x00" + struct.pack("<H", len(head)) + head.encode() + values.tobytes()
    )
    return file.name


def pieces(c, start=""):
    """Each piece's name, with its files."""
    found = {}
    for node in c.nodes:
        for file in c.data(node).glob(f"pieces-*/{start}*"):
            if not file.name.startswith("."):
                found.setdefault(file.name, []).append(file)
    return found


def verdict(name, failure, success):
    print(f"{name} FAILS: {failure}" if failure else f"{name} holds: {success}")
    sys.exit(1 if failure else 0)
