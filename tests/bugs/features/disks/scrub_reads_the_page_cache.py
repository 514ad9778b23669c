"""A bit flips on the disk under one copy of a result, which the kernel still has in its cache.
With `long` the other two follow, and then the power fails."""

import fcntl
import os
import struct
import sys
import time

from cases.harness.hosts import job, lab, now, until

CONTROL, LONG, PATIENCE = "control" in sys.argv[1:], "long" in sys.argv[1:], 100


def place(file):
    """Where the file's first block lies on its disk (FIBMAP)."""
    with open(file, "rb") as opened:
        return 4096 * struct.unpack("i", fcntl.ioctl(opened, 1, struct.pack("i", 0)))[0]


def on_disk(c, node, file):
    try:
        with open(c.root / f"{node}.img", "rb") as image:
            image.seek(place(file))
            return image.read(64)
    except OSError:
        return None


with lab(3, disk_mib=512) as c:
    c.up()
    id = c.submit(job(c.root / "job"))
    before = c.result(id)

    def files(node):
        return sorted(c.data(node).glob(f"pieces-*/precious-{id}-*"))

    assert until(lambda: len({len(files(node)) for node in c.nodes}) == 1, 90), "no third copies"
    time.sleep(3)
    waits = []
    for node in c.nodes[: 3 if LONG else 1]:
        file = files(node)[0]
        sound = on_disk(c, node, file)
        assert sound == file.read_bytes()[:64]
        with open(c.root / f"{node}.img", "r+b") as image:
            image.seek(place(file) + 20)
            image.write(bytes([sound[20] ^ 1]))
        if CONTROL:  # The kernel happens to drop the file from its cache.
            with open(file, "rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        since = now()
        waits.append(
            (
                bool(
                    until(
                        lambda node=node, file=file, sound=sound: on_disk(c, node, file) == sound,
                        PATIENCE,
                        1,
                    )
                ),
                round(now() - since),
            )
        )
    c.kill(*c.nodes)
    for node in c.nodes:
        c.remount(node)
    c.up()
    after = c.result(id)
    failure = not all(mended for mended, _ in waits) or after.get("bits") != before["bits"]
print(
    f"scrub_reads_the_page_cache {'FAILS' if failure else 'holds'}: (mended, after seconds) was "
    f"{waits}, with {len(c.nodes)} idle nodes. After a restart of all machines "
    f"`result` exits with {after['rc']} {after['err'].strip()[-100:]}"
)
sys.exit(int(failure))
