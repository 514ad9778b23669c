"""What signals add to the processor time and the memory of a dense gradient.

The jobs run together on one core, so that all meet the same load from the rest of the machine.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

NAMES = ["RA", "LA", "LL", "V1", "V2", "V3", "V4", "V5", "V6"]


def write_job(folder: Path, electrodes: int, options: argparse.Namespace) -> Path:
    dice = np.random.default_rng(electrodes)
    stimulus = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    job: dict[str, Any] = {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": options.shape, "spacing": 0.125, "blocks": [options.blocks] * 3},
        "time": {"dt": 0.025, "duration": options.ms, "trace_interval": 1, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1, "fibres": [3, 2, 1]},
        "beat": {"stimulus": stimulus, "observed": 10.0},
    }
    if electrodes:
        job["signals"] = {"positions": dice.uniform(-5, 20, (electrodes, 3)).tolist()}
        if electrodes == len(NAMES):
            job["signals"] |= {"names": NAMES, "leads": "12-lead"}
        job["beat"]["observed_signals"] = f"{electrodes}.npy"
        leads = 12 if electrodes == len(NAMES) else electrodes
        np.save(folder / f"{electrodes}.npy", dice.normal(size=(leads, options.ms)))
    path = folder / f"{electrodes}.json"
    path.write_text(json.dumps(job))
    return path


def measure(program: str, job: Path) -> tuple[float, float, float]:
    """Processor seconds, those without the system's, and the peak bytes of the largest process."""
    with tempfile.TemporaryDirectory() as out:
        command = [program, "run", str(job), "--out", out, "--nodes", "1", "--threads", "1"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"{' '.join(command)} failed")
    return usage.ru_utime + usage.ru_stime, usage.ru_utime, 1024 * usage.ru_maxrss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="adhex")
    parser.add_argument("--shape", type=int, nargs=3, default=[128, 128, 64])
    parser.add_argument("--blocks", type=int, default=1, help="along each axis")
    parser.add_argument("--ms", type=int, default=48)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(3) as pool:
        counts = [len(NAMES), 256]
        jobs = [write_job(Path(folder), count, options) for count in (0, *counts)]
        for _ in range(options.repeats):
            plain, *others = np.array(list(pool.map(measure, [options.program] * 3, jobs)))
            line = f"none: {plain[0]:.2f} s, user {plain[1]:.2f} s"
            for count, found in zip(counts, others, strict=True):
                longer, by_user, _ = found / plain - 1
                more = (found[2] - plain[2]) / np.prod(options.shape)
                line += f"; {count}: {longer:+.1%}, user {by_user:+.1%}, {more:+.0f} B a cell"
            print(line, flush=True)


if __name__ == "__main__":
    main()
