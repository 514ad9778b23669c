"""Times `check`, `submit` and `result` on a job of large arrays, beside the client's own disk.

    python3 bench/transfers.py WORK_FOLDER --shape 1024 1024 512 [--cluster FILE]

The job is eight steps of a gradient, with three input arrays and three outputs. The folder needs
room for three of them. Without a cluster it starts two nodes there, which need 12 more. It uses
only Python's standard library; set ADHEX if the program is not on PATH.
"""

import argparse
import array
import json
import math
import os
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

ADHEX = os.environ.get("ADHEX", "adhex")
FIELDS = {"sigma_l": (0.2, 0.3), "sigma_t": (0.05, 0.1), "observed": (1.0, 2.0)}


def write_field(file: Path, shape: list[int], low: float, high: float) -> None:
    """Each plane starts at a random place in one random sequence, so no two pieces are equal."""
    plane = shape[1] * shape[2]
    values = array.array("d", (random.uniform(low, high) for _ in range(2 * plane)))
    header = f"{{'descr': '<f8', 'fortran_order': False, 'shape': {tuple(shape)}}}".ljust(117)
    with file.open("wb") as out:
        out.write(b"\x93NUMPY\x01\x00\x76\x00" + header.encode() + b"\n")
        for first in random.choices(range(plane), k=shape[0]):
            out.write(memoryview(values)[first : first + plane])
        out.flush()
        os.fsync(out.fileno())


def write_job(folder: Path) -> Path:
    """Every doubt is examined, and those that so short a run raises are accepted."""
    stimulus = {"center": [1, 1, 1], "radius": 2, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "gradient",
        "accept": ["no-capture", "unreached-tissue", "units", "clock"],
        "grid": {"spacing": 0.125},
        "time": {"dt": 0.02, "steps": 8},
        "tissue": {"sigma_l": "sigma_l.npy", "sigma_t": "sigma_t.npy"},
        "beat": [{"observed": "observed.npy", "stimulus": [stimulus]}],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def timed(size: int, *arguments: object) -> Any:
    """Prints what the command took for `size` bytes, and gives its JSON."""
    start = time.monotonic()
    process = subprocess.Popen([ADHEX, *map(str, arguments), "--json"], stdout=subprocess.PIPE)
    assert process.stdout
    printed = process.stdout.read()
    _, status, used = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(printed.decode())
    seconds = time.monotonic() - start
    print(
        f"{arguments[0]:12} {seconds:6.1f} s {size / seconds / 1e6:6.0f} MB/s  "
        f"{used.ru_utime:.1f} + {used.ru_stime:.1f} processor seconds, "
        f"{used.ru_maxrss // 1024} MiB at most",
        flush=True,
    )
    return json.loads(printed.splitlines()[-1])


def quietly(*arguments: object) -> bytes:
    return subprocess.check_output([ADHEX, *map(str, arguments)])


def measure(folder: Path, shape: list[int], formats: list[str]) -> None:
    size = 8 * math.prod(shape) * len(FIELDS)
    start = time.monotonic()
    for name, limits in FIELDS.items():
        write_field(folder / f"{name}.npy", shape, *limits)
    rate = size / (time.monotonic() - start) / 1e6
    print(f"{size / 1e9:.1f} GB each way; the inputs were made and synced at {rate:.0f} MB/s")
    job = write_job(folder)
    timed(size, "check", job)
    job_id = timed(size, "submit", job)["id"]
    for name in FIELDS:
        (folder / f"{name}.npy").unlink()
    while not json.loads(quietly("status", job_id, "--json"))["released"]:
        time.sleep(0.5)
    for name in formats:
        timed(size, "result", job_id, "--out", folder / "out", "--format", name)
        shutil.rmtree(folder / "out")
    quietly("remove", job_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[512, 256, 256])
    parser.add_argument("--cluster", default=os.environ.get("ADHEX_CLUSTER"))
    parser.add_argument("--formats", nargs="+", default=["npy"])
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    local = options.work / "cluster"
    os.environ["ADHEX_CLUSTER"] = options.cluster or str(local / "cluster.toml")
    try:
        if not options.cluster:
            quietly("cluster", "up", "--dir", local, "--nodes", 2, "--threads", 2)
        measure(options.work, options.shape, options.formats)
    finally:
        if not options.cluster:
            quietly("cluster", "down", "--dir", local)
            shutil.rmtree(local)


if __name__ == "__main__":
    main()
