"""Times jobs in which threads must share blocks, and prints where the mean thread's time went.

    python bench/sharing.py lone:1 lone:4 corner:4 ventricles:32 [--adhex PROGRAM] [--data FOLDER]

Each run is a job and its threads. FOLDER is as in ventricles.py.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

LARCHMONT = {
    "lone": "--shape 128 128 64 --blocks 1 1 1 --steps 1600",
    "lone-4": "--shape 128 128 64 --blocks 1 1 1 --steps 1600 --round-steps 4",
    "corner": "--shape 256 256 64 --blocks 2 2 1 --steps 2000 --round-steps 4",
    "share": "--shape 256 128 128 --blocks 2 1 2",
    "dense": "--shape 256 128 128 --blocks 2 1 2 --steps 512 --dense",
}


def ventricles_command(data: Path, work: Path) -> list[str]:
    from ventricles import write_job, write_scar

    options = argparse.Namespace(data=data, work=work, memory=None, steps=4000)
    job = write_job(options, "recording", write_scar(data, work), [])
    return ["run", str(job), "--out", str(work / "recording")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", help=f"JOB:THREADS, of {[*LARCHMONT, 'ventricles']}")
    parser.add_argument("--adhex", default="build/bin/adhex")
    parser.add_argument("--data", type=Path)
    options = parser.parse_args()
    for run in options.runs:
        job, threads = run.split(":")
        with tempfile.TemporaryDirectory() as work:
            if job in LARCHMONT:
                words = ["bench", "larchmont", *LARCHMONT[job].split()]
            else:
                words = ventricles_command(options.data, Path(work))
            command = [options.adhex, *words, "--threads", threads, "--json"]
            result = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
        parts = [
            f"{name} {s:.2f}"
            for name, s in result.get("pace", {}).get("parts", {}).items()
            if s >= 0.03
        ]
        print(f"{run} {result['seconds']:.2f} s {result['digest'][:6]}", *parts, flush=True)


if __name__ == "__main__":
    main()
