"""Runs clang-tidy on sources, and skips those that it has passed before with the same input.

    tidy.py --build FOLDER [--jobs N] SOURCE...

The input is the text of a source and of all its headers, its flags, the checks and clang-tidy's
version. It does not include the project's path, so clones share their verdicts. These are empty
files in ~/.cache/adhex/tidy, which may be deleted at any time.
"""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = "clang-tidy-16"


def output_of(*command: str, folder: str = ".") -> str:
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout


@functools.cache
def hash_of(file: Path) -> str:
    return hashlib.sha256(file.read_bytes()).hexdigest()


class Linter:
    """Lints the sources of one build folder, from the project's root."""

    def __init__(self, build: Path) -> None:
        self.build = build
        entries = json.loads((build / "compile_commands.json").read_text())
        # A vector kernel has an entry for each instruction set, and clang-tidy checks them all.
        self.commands: dict[Path, list[dict[str, str]]] = {}
        for entry in entries:
            self.commands.setdefault(Path(entry["file"]).resolve(), []).append(entry)
        self.passed = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "adhex/tidy")
        self.passed.mkdir(parents=True, exist_ok=True)
        self.version = output_of(PROGRAM, "--version")

    def inputs(self, source: Path) -> list[str]:
        """All that a verdict depends on. The compiler lists the headers."""
        inputs = [self.version, output_of(PROGRAM, "--dump-config", str(source), "--")]
        for entry in self.commands[source]:
            words = shlex.split(entry["command"])
            output = words.index("-o")
            del words[output : output + 2]
            rule = output_of(*words, "-M", folder=entry["directory"]).replace("\\\n", " ")
            files = [Path(entry["directory"], name) for name in shlex.split(rule)[1:]]
            inputs += words + [f"{file} {hash_of(file)}" for file in files]
        return inputs

    def findings(self, source: Path) -> str:
        """Empty if the source passes."""
        try:
            text = "\n".join(self.inputs(source)).replace(str(Path.cwd()), "")
        except subprocess.CalledProcessError as error:
            return f"{source}: {error.stderr}"
        verdict = self.passed / hashlib.sha256(text.encode()).hexdigest()
        if not verdict.exists():
            command = [PROGRAM, "-p", str(self.build), "--quiet", str(source)]
            run = subprocess.run(command, capture_output=True, text=True, check=False)
            if run.returncode != 0:
                return f"{run.stdout}{run.stderr}{source} did not pass {PROGRAM}\n"
            verdict.touch()
        return ""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="has compile_commands.json")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("sources", type=Path, nargs="+", help="those not in the build are left out")
    arguments = parser.parse_args()
    linter = Linter(arguments.build)
    sources = [
        source for source in map(Path.resolve, arguments.sources) if source in linter.commands
    ]
    failed = False
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for findings in filter(None, pool.map(linter.findings, sources)):
            print(findings, end="", flush=True)
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
