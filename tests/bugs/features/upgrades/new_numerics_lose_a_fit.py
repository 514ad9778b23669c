"""A fit's archive is rewritten as a release with the numerics before these would have left it. The
fit must go on from its last iteration, as it does on a cluster that is upgraded. `control` rewrites
it with the same numerics."""

import ctypes
import hashlib
import shutil
import struct

import msgpack
from cases.archives.kit import run_to
from cases.bounds.kit import CONTROL
from cases.known.kit import end, scratch

# Places among the fields of a Job.
RESOURCES, LABEL, NUMERICS, NOTES, PROVENANCE = 3, 6, 7, 8, 10


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
xxh3.restype, xxh3.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t]


def fields_of(packed):
    """Of an array, each with its own bytes."""
    reader = msgpack.Unpacker()
    reader.feed(packed)
    ends = [(reader.skip(), reader.tell())[1] for _ in range(reader.read_array_header())]
    return [packed[first:last] for first, last in zip([1, *ends], ends, strict=False)]


def array_of(fields):
    return msgpack.Packer().pack_array_header(len(fields)) + b"".join(fields)


def key_of(job):
    hashed = job[: NOTES + 1]
    hashed[RESOURCES], hashed[LABEL], hashed[NOTES] = map(msgpack.packb, ([None, None], "", []))
    return hashlib.sha256(array_of(hashed)).hexdigest()[:32]


def stored_job(own):
    (inputs,) = own.glob("inputs-*.entry")
    return fields_of(fields_of(fields_of(msgpack.unpackb(inputs.read_bytes()[:-16])[2])[2])[1])


def make_earlier(own, job):
    assert key_of(job) == own.name
    job[NUMERICS] = msgpack.packb(msgpack.unpackb(job[NUMERICS]) - (not CONTROL))
    for file in own.glob("*.entry"):
        *formats, body = msgpack.unpackb(file.read_bytes()[:-16])
        fields = fields_of(body)
        fields[0] = msgpack.packb(key_of(job))
        if file.name.startswith("inputs"):
            fields[2] = array_of([fields_of(fields[2])[0], array_of(job)])
        sealed = msgpack.packb([*formats, array_of(fields)])
        checksum = xxh3(sealed, len(sealed))
        file.write_bytes(sealed + struct.pack("<QQ", checksum.high, checksum.low))
    return own.rename(own.with_name(key_of(job)))


with scratch() as folder:
    archive = folder / "archive"
    run_to(folder, 6)
    (own,) = archive.iterdir()
    job = stored_job(own)
    earlier = make_earlier(own, job)
    taken = run_to(folder, 2)
    faults = ["the fit began again"] * (taken < 6)
    first_fits = set(archive.iterdir())
    faults += ["another fit took it up"] * (run_to(folder, 2, noise_seed=1) > 0)
    if not CONTROL:
        faults += ["it lies under an undisturbed run's name"] * any(own.glob("*"))
        shutil.rmtree(earlier)
        faults += ["it needs the earlier folder for good"] * (run_to(folder, 2) < taken)
        # The other fit now stands for a release that made other inputs of the first one's files.
        for gone in first_fits - {earlier}:
            shutil.rmtree(gone)
        (other,) = archive.iterdir()
        make_earlier(other, stored_job(other)[:PROVENANCE] + job[PROVENANCE:])
        faults += ["it began again for its other inputs"] * (run_to(folder, 2) < 2)
end(faults, f"it went on from iteration {taken}")
