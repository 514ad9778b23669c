"""What repolarisation, final states and frames add to a dense gradient, as in signals_cost.py."""

import argparse
import json
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from signals_cost import measure, write_job

KEYS: dict[str, dict[str, Any]] = {
    "none": {},
    "durations": {"observed_apd": 30.0},
    "final state": {"final_state": True},
    "a frame each ms": {"snapshot_interval": 1},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="adhex")
    parser.add_argument("--shape", type=int, nargs=3, default=[96, 64, 48])
    parser.add_argument("--blocks", type=int, default=1, help="along each axis")
    parser.add_argument("--ms", type=int, default=64)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(KEYS)) as pool:
        job = json.loads(write_job(Path(folder), 0, options).read_text())
        job["model"] = {"tau_close": options.ms / 8}  # So that cells repolarise within the run.
        paths = [Path(folder, f"{name}.json") for name in KEYS]
        for path, keys in zip(paths, KEYS.values(), strict=True):
            path.write_text(json.dumps(job | {"beat": job["beat"] | keys}))
        for _ in range(options.repeats):
            plain, *others = np.array(list(pool.map(measure, [options.program] * len(KEYS), paths)))
            line = f"none: {plain[0]:.2f} s"
            for path, found in zip(paths[1:], others, strict=True):
                more = (found[2] - plain[2]) / np.prod(options.shape)
                line += f"; {path.stem}: {found[0] / plain[0] - 1:+.1%}, {more:+.0f} B a cell"
            print(line, flush=True)


if __name__ == "__main__":
    main()
