"""A mask is written by nibabel as .nii.gz, with nothing after its values. Each bit that changes
the header's shape or type is flipped in turn. Every such file fails its checksum, so the job
must be refused with exit code 2. The control flips bits among the values."""

import gzip
import tempfile
import zlib
from pathlib import Path

import nibabel
import numpy as np
from cases.hints.kit import sound
from cases.models.own import CONTROL
from cases.numerics.jobs import call, finish


def changes_the_layout(damaged, good):
    try:
        header = zlib.decompressobj(31).decompress(damaged, 352)
    except zlib.error:
        return False
    return header[344:347] == b"n+1" and (header[40:56], header[70:74]) != (
        good[40:56],
        good[70:74],
    )


def is_damaged(data):
    try:
        gzip.decompress(data)
    except (OSError, EOFError, zlib.error):
        return True
    return False


used, tried = [], 0
with tempfile.TemporaryDirectory() as root:
    path = Path(root, "mask.nii.gz")
    job = {
        "kind": "forward",
        "grid": {"mask": str(path)},
        "time": {"dt": 0.05, "steps": 100},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [
            {"stimulus": [{"center": [16, 16, 4], "radius": 2, "duration": 2, "amplitude": 0.5}]}
        ],
    }
    for slices in 90, 100, 110, 120:
        x, y, z = np.indices((128, 128, slices))
        ball = np.sqrt((x - 64) ** 2 + (y - 64) ** 2 + (z - 45) ** 2) < 42
        nibabel.save(nibabel.Nifti1Image(ball.astype("i2"), np.diag([0.25, 0.25, 0.25, 1])), path)
        whole = path.read_bytes()
        good, cells = gzip.decompress(whole), sound(call("check", job)).info["cells"]
        for bit in (
            range(8 * len(whole) // 2, 8 * len(whole) // 2 + 16) if CONTROL else range(80, 2400)
        ):
            damaged = bytearray(whole)
            damaged[bit // 8] ^= 1 << bit % 8
            if not (CONTROL or changes_the_layout(bytes(damaged), good)) or not is_damaged(damaged):
                continue
            path.write_bytes(damaged)
            tried += 1
            if (result := call("run", job)).code == 0:
                used.append(
                    f"a map of {result.arrays['activation_0'].shape} for {ball.shape}, with the "
                    f"notes {result.info['notes']}"
                )
finish(
    tried > 0 and not used,
    f"{len(used)} of {tried} damaged files ran with exit code 0"
    + "".join(f"; {text}" for text in used[:3]),
)
