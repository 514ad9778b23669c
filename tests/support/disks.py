"""Reads a local cluster's disks as docs/operating.md describes them, and takes no node's word."""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgpack
import numpy as np
from harness import LastingCluster

NAME = re.compile(r"(checkpoint|precious)-(\d+)-(\d+)-(\d+)-(.+)-(\d+)(?:[=+@]\w+)*-(n\d+)")


@dataclass(frozen=True)
class Copy:
    """One node's copy of a computed piece."""

    path: Path
    kind: str
    job: str
    epoch: int
    save: int
    item: str
    block: int

    def data(self) -> bytes:
        file = self.path.read_bytes()
        return file[: -16 - int.from_bytes(file[-16:-8], "little")]


def files(cluster: LastingCluster) -> Iterator[tuple[Path, str]]:
    """The folder and name of every piece's every copy."""
    for node in cluster.nodes:
        folder = cluster.data(node) / "pieces-1"
        for name in os.listdir(folder) if folder.exists() else []:
            yield folder, name


def copies(cluster: LastingCluster) -> Iterator[Copy]:
    for folder, name in files(cluster):
        if match := NAME.fullmatch(name):
            kind, job, epoch, save, item, block, _ = match.groups()
            yield Copy(folder / name, kind, job, int(epoch), int(save), item, int(block))


def leading_values(coded: bytes) -> Any:
    """Each slab's first eight values that are not all zero. Those before make the guess 0."""
    found = [np.zeros(8)]
    for slab in msgpack.unpackb(coded):
        count = int.from_bytes(slab[-4:], "little")
        width, *_ = slab[-4 - count : -4].lstrip(b"\0") or b"\0"
        words = np.frombuffer(slab, np.uint64, 16 if width >= 32 else 8).reshape(-1, 8).T.tolist()
        lanes = [sum(word << 64 * i for i, word in enumerate(lane)) for lane in words]
        for half in (0, 1):
            misses = np.array([n >> half * width & (1 << width) - 1 for n in lanes], np.uint64)
            if misses.any():
                found.append((misses >> 1 ^ -(misses & 1)).view(float))
                break
    return np.concatenate(found)


def assert_reverse_is_alive(cluster: LastingCluster) -> None:
    """The latest saves hold an adjoint and a partial gradient that are not zero.

    The job must be dense. One that sleeps codes its saves by tiles, which this can't read.
    """
    adjoint = gradient = 0.0
    for copy in copies(cluster):
        if copy.item != "adjoint":
            continue
        try:
            _, _, values, change, *_ = msgpack.unpackb(copy.data(), strict_map_key=False)
        except FileNotFoundError:  # A later save has made it garbage.
            continue
        *_, fields = change
        adjoint += abs(leading_values(values)).sum()
        gradient += sum(abs(leading_values(field)).sum() for field in fields.values())
    assert adjoint > 1e-6
    assert gradient > 1e-6
