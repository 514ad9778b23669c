"""Finds bytes in the heap of a node that the case has started, and flips a bit there."""

import ctypes
import re
from pathlib import Path

from cases.harness.memory import LIBC, copy


def places_of(pid, pattern):
    maps = Path(f"/proc/{pid}/maps").read_text()
    places = []
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        copy(LIBC.process_vm_readv, pid, first, heap := ctypes.create_string_buffer(end - first))
        places += [first + found.start() for found in re.finditer(pattern, heap.raw, re.DOTALL)]
    return places


def flip(pid, place):
    copy(LIBC.process_vm_readv, pid, place, byte := ctypes.create_string_buffer(1))
    byte[0] = byte.raw[0] ^ 1
    copy(LIBC.process_vm_writev, pid, place, byte)
