"""What the examples share: a folder for a job's files, and the `adhex` command to run it."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

EXAMPLES = Path(__file__).resolve().parent
PROGRAM = os.environ.get("ADHEX_PROGRAM", str(EXAMPLES.parent / "build/bin/adhex"))
Array = NDArray[np.float64]


def arguments(description: str | None) -> argparse.ArgumentParser:
    """A parser with the options that Workshop reads."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument(
        "--out", type=Path, help="a new or empty folder; by default a temporary one"
    )
    parser.add_argument("--nodes", type=int, default=2, help="node processes")
    parser.add_argument("--threads", type=int, default=1, help="threads for each node")
    return parser


def existing_file(text: str) -> Path:
    """An argument's type."""
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"there is no file {text}")
    return Path(text)


class Workshop:
    """A folder with a copy of one of the examples' job files, its inputs and its results."""

    def __init__(self, name: str, options: argparse.Namespace) -> None:
        self.folder = Path(options.out or tempfile.mkdtemp(prefix=f"adhex-{name}-")).resolve()
        if self.folder.exists() and (self.folder.is_file() or any(self.folder.iterdir())):
            raise SystemExit(f"{self.folder} is in the way: --out needs a new or empty folder")
        self.folder.mkdir(parents=True, exist_ok=True)
        self._job_file = Path(shutil.copy(EXAMPLES / f"{name}.toml", self.folder / "job.toml"))
        self.job = tomllib.loads(self._job_file.read_text())
        self._cluster = ["--nodes", str(options.nodes), "--threads", str(options.threads)]

    def save(self, name: str, array: NDArray[Any]) -> str:
        """Writes an input, and gives the name by which a job knows it."""
        np.save(self.folder / f"{name}.npy", array)
        return f"{name}.npy"

    def load(self, name: str) -> Array:
        """An array such as "fit/sigma_l"."""
        return np.asarray(np.load(self.folder / f"{name}.npy"))

    def simulate(self, **tissue: str) -> list[Array]:
        """Each beat's activation map, with other fields in place of the job's first guess."""
        job = {key: value for key, value in self.job.items() if key != "fit"}
        job["kind"] = "forward"
        job["tissue"] = self.job["tissue"] | tissue
        job["beat"] = [{"stimulus": beat["stimulus"]} for beat in self.job["beat"]]
        self.run(job, "truth")
        return [self.load(f"truth/activation_{beat}") for beat in range(len(job["beat"]))]

    def run(self, job: dict[str, Any], out: str) -> None:
        """Runs a variant of the job into the folder `out`."""
        (self.folder / f"{out}.json").write_text(json.dumps(job))
        self._run(self.folder / f"{out}.json", out)

    def fit(self) -> None:
        """Runs the job into the folder "fit", and prints the residuals before and after."""
        self._run(self._job_file, "fit")
        history = json.loads((self.folder / "fit/result.json").read_text())["history"]
        for label, row in (("before", history[0]), ("after", history[-1])):
            held_out = row.get("held_out_rms")
            suffix = "" if held_out is None else f", held out {held_out:.3f} ms"
            print(f"RMS residual {label}: {row['rms']:.3f} ms{suffix}")

    def print_report_path(self) -> None:
        print(f"Report: {self.folder / 'fit/report.html'}")

    def _run(self, job: Path, out: str) -> None:
        command = [PROGRAM, "run", str(job), "--out", str(self.folder / out), *self._cluster]
        if status := subprocess.run(command, check=False).returncode:
            raise SystemExit(status)
