"""operating.md: "A newer version than the program's is refused with its number, and left as it
is." On a stopped node, a piece's label and `records/copy` get the version 2, as that page lays
them out. Both files must stay as they are. `control` leaves the piece at version 1."""

import ctypes
import struct
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin, stop
from cases.records.keepers import conclude, finish, missing, start


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
xxh3.restype, xxh3.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t]

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    time.sleep(4)
    stop(c)
    start(c)
    stop(c, "h0")
    piece = next(c.data("h0").glob("pieces-1/precious-*"))
    data = piece.read_bytes()
    size = struct.unpack("<Q", data[-16:-8])[0]
    label = data[-16 - size : -16]
    assert label[1] == 1
    label = label[:1] + bytes([1 if CONTROL else 2]) + label[2:]
    piece.write_bytes(data[: -16 - size] + label + struct.pack("<QQ", size, xxh3(label, size).low))
    files = {piece: piece.read_bytes()}
    if not CONTROL:
        copy = c.data("h0") / "records/copy"
        data = copy.read_bytes()
        assert data[1] == 1
        copy.write_bytes(data[:1] + b"\2" + data[2:])
        files[copy] = copy.read_bytes()
    begin(c, "h0")
    until(
        lambda: (
            not all(
                file.exists() and file.read_bytes() == data
                for file, data in list(files.items())[:1]
            )
        ),
        45,
    )
    assert not missing(c, jobs)
    changed = [
        file.name.split("-")[0]
        for file, data in files.items()
        if not file.exists() or file.read_bytes() != data
    ]
    conclude(
        changed and f"these files of version 2 were removed or written over: {', '.join(changed)}",
        "they are left as they are",
    )
