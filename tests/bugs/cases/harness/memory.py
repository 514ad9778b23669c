"""Flips bits in the memory of a node that the case has started."""

import contextlib
import ctypes
import json
import os
import re
import signal
import struct
import subprocess
from pathlib import Path

LIBC = ctypes.CDLL(None)


def adhex(*words):
    done = subprocess.run([os.environ["ADHEX"], *map(str, words), "--json"], capture_output=True)
    return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None


@contextlib.contextmanager
def stopped(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def copy(call, pid, address, buffer):
    """`call` is process_vm_readv or process_vm_writev."""
    here, there = (
        (ctypes.c_size_t * 2)(at, len(buffer)) for at in (ctypes.addressof(buffer), address)
    )
    one, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    assert call(pid, here, one, there, one, flags) > 0, "can't reach the node's memory"


def places_of(number, pid):
    """The addresses at which the heap holds this double."""
    places = []
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        heap = ctypes.create_string_buffer(end - first)
        copy(LIBC.process_vm_readv, pid, first, heap)
        found = re.finditer(re.escape(struct.pack("d", number)), heap.raw)
        places += [first + match.start() for match in found]
    return places


def places_anywhere(number, pid):
    """The same in all of the process's own memory, which includes its large arrays."""
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", maps):
        first, end = (int(text, 16) for text in ends)
        for at in range(first, end, 1 << 26):
            part = ctypes.create_string_buffer(min(end - at, 1 << 26))
            with contextlib.suppress(AssertionError):  # It has just been freed.
                copy(LIBC.process_vm_readv, pid, at, part)
            for match in re.finditer(re.escape(struct.pack("d", number)), part.raw):
                yield at + match.start()


def flip(place, pid, bits=1):
    """Flips bit 40 of the double at `place`, or other `bits` of that byte."""
    byte = ctypes.create_string_buffer(1)
    copy(LIBC.process_vm_readv, pid, place + 5, byte)
    byte[0] = byte.raw[0] ^ bits
    copy(LIBC.process_vm_writev, pid, place + 5, byte)
