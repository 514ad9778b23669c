"""Input past a stated limit is refused by name, within a little memory and processor time."""

import json
import os
import resource
import select
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import PATIENCE, PROGRAM, LastingCluster, finish, lasting_cluster, start
from tiny import tiny_job

MEBIBYTE = 1 << 20
STIMULUS = {"center": [0, 0, 0], "radius": 1, "duration": 2, "amplitude": 1}
BEAT = {"observed": 1, "stimulus": [STIMULUS]}
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1]}}


def refusal(*arguments: object) -> str:
    def cap() -> None:
        resource.setrlimit(resource.RLIMIT_DATA, (512 * MEBIBYTE,) * 2)
        resource.setrlimit(resource.RLIMIT_CPU, (5, 5))

    command = [str(word) for word in (PROGRAM, *arguments)]
    environment = {"PATH": os.environ["PATH"]}
    done = subprocess.run(
        command, preexec_fn=cap, env=environment, capture_output=True, text=True, timeout=PATIENCE
    )
    assert done.returncode == 2, done.stderr
    return done.stderr.replace(",", "")


def write_tiny(folder: Path, **changes: Any) -> Path:
    plain = {"tissue": {"sigma_l": 0.2, "sigma_t": 0.1}, "beat": [BEAT]}
    (folder / "job.json").write_text(json.dumps(tiny_job(**plain | changes)))
    return folder / "job.json"


def grid(shape: list[int], **more: Any) -> dict[str, Any]:
    return {"grid": {"shape": shape, "spacing": 0.25, **more}}


PAST_A_LIMIT = {
    "axis": (grid([65_537, 2, 2]), 65_536),
    "cells": (grid([8192, 4096, 2049]), 2**36),
    "blocks": (grid([1024] * 3, blocks=[32, 32, 33]), 32_768),
    "one block": (grid([512] * 3, blocks=[1, 1, 1]), 2**25),
    "steps": ({"time": {"dt": 0.05, "steps": 10_000_001}}, 10_000_000),
    "duration": ({"time": {"duration": 1e12}}, 10_000_000),
    "round": ({"time": {"duration": 1, "round_steps": 17}}, 16),
    "beats": ({"beat": [BEAT] * 65}, 64),
    "stimuli": ({"beat": [BEAT | {"stimulus": [STIMULUS] * 4097}]}, 4096),
    "iterations": ({"kind": "fit", "fit": FIT | {"iterations": 5001}}, 5000),
    "name": ({"name": "n" * 201}, 200),
}


@pytest.mark.parametrize("case", PAST_A_LIMIT)
def test_a_job_past_a_limit(case: str, tmp_path: Path) -> None:
    changes, limit = PAST_A_LIMIT[case]
    assert str(limit) in refusal("run", write_tiny(tmp_path, **changes), "--out", tmp_path / "out")
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize("command", ["run", "check", "verify", "submit"])
def test_a_job_within_the_limits_that_cannot_fit(
    command: str, shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_tiny(tmp_path, **grid([4096, 4096, 4096]))
    where = ["--cluster", shared_cluster.file]
    options = ["--out", tmp_path / "out", "--threads", 1] if command == "run" else where
    assert "can't fit" in refusal(command, job, *options)


def test_memory_is_checked_though_the_first_block_has_no_tissue(tmp_path: Path) -> None:
    mask = np.ones((32, 8, 8), bool)
    mask[:20] = False
    np.save(tmp_path / "mask.npy", mask)
    keys = grid([32, 8, 8], mask="mask.npy", blocks=[4, 1, 1])
    assert "can't fit" in refusal(
        "check", write_tiny(tmp_path, **keys, resources={"memory_per_node": 1})
    )


def test_a_huge_mask_is_read_only_until_the_job_cannot_fit(tmp_path: Path) -> None:
    mask = np.lib.format.open_memmap(tmp_path / "mask.npy", "w+", bool, (4096, 4096, 1024))
    mask[:64, :128, :128] = True
    huge = grid(list(mask.shape), mask="mask.npy", blocks=[32, 32, 8])
    job = write_tiny(tmp_path, **huge, resources={"memory_per_node": "64MiB"})
    assert "can't fit" in refusal("check", job)


@pytest.mark.parametrize("fortran", [False, True])
def test_a_large_array_is_never_resident_whole(fortran: bool, tmp_path: Path) -> None:
    shape = (1024, 4096, 32)
    np.lib.format.open_memmap(tmp_path / "lat.npy", "w+", float, shape, fortran)
    beat = BEAT | {"observed": "lat.npy"}
    job = write_tiny(tmp_path, **grid(list(shape), blocks=[32, 128, 1]), beat=[beat])
    with start("check", job) as process:
        assert process.stdout is not None
        peak = 0
        while not select.select([process.stdout], [], [], 0.02)[0]:
            peak = max(peak, int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]))
        finish(process)
    assert 0 < peak * resource.getpagesize() < 640 * MEBIBYTE


def test_a_benchmark_past_a_limit() -> None:
    assert str(2**36) in refusal("bench", "larchmont", "--shape", 65_536, 65_536, 65_536)


def test_a_huge_job_file(tmp_path: Path) -> None:
    with (tmp_path / "job.toml").open("wb") as file:
        file.truncate(1 << 36)
    assert str(8 * MEBIBYTE) in refusal("check", tmp_path / "job.toml")


def huge_table(file: Path) -> None:
    with file.open("wb") as table:
        table.truncate(1 << 36)


def many_electrodes(file: Path) -> None:
    np.lib.format.open_memmap(file, "w+", np.float32, (1_000_001, 4))


def boastful_header(file: Path) -> None:
    header = {"descr": "<f8", "fortran_order": False, "shape": (1 << 20,) * 3}
    with file.open("wb") as array:
        np.lib.format.write_array_header_1_0(array, header)


@pytest.mark.parametrize(
    ("name", "write", "limit"),
    [
        ("lat.csv", huge_table, str(64 * MEBIBYTE)),
        ("lat.npy", many_electrodes, "1000000"),
        ("lat.npy", boastful_header, str(3 * 2**36)),
    ],
)
def test_an_input_past_a_limit(
    name: str, write: Callable[[Path], None], limit: str, tmp_path: Path
) -> None:
    write(tmp_path / name)
    assert limit in refusal("check", write_tiny(tmp_path, beat=[BEAT | {"observed": name}]))


def run_within(folder: Path, limits: dict[int, int], **changes: Any) -> None:
    def cap() -> None:
        for kind, mebibytes in limits.items():
            resource.setrlimit(kind, (mebibytes * MEBIBYTE,) * 2)

    command = [PROGRAM, "run", write_tiny(folder, **changes), "--out", folder / "out"]
    subprocess.run([*command, "--threads", "2"], preexec_fn=cap, check=True, timeout=PATIENCE)


def test_a_job_is_planned_within_the_address_space(tmp_path: Path) -> None:
    time = {"dt": 0.05, "steps": 800, "dense": True}
    job = grid([96, 96, 48]) | {"kind": "gradient", "time": time, "accept": ["all"]}
    run_within(tmp_path, {resource.RLIMIT_AS: 768}, **job)


FEW_THREADS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
int pthread_create(void* thread, void* options, void* start, void* argument) {
  static int made;
  int (*create)(void*, void*, void*, void*) = dlsym(RTLD_NEXT, "pthread_create");
  if (made++ >= atoi(getenv("MOST_THREADS"))) return EAGAIN;
  return create(thread, options, start, argument);
}
"""


def test_a_node_that_cannot_start_its_threads_says_so(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    words = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(tmp_path / "few.so")]
    subprocess.run(words, input=FEW_THREADS, text=True, check=True)
    with lasting_cluster(tmp_path / "cluster", 1) as cluster:
        node = ["node", "--name", "n0", "--data", cluster.data("n0"), "--threads", 4]
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "few.so"))
    for threads in range(18):
        monkeypatch.setenv("MOST_THREADS", str(threads))
        assert "cannot start a thread" in cluster.run(*node, code=1).stderr


def test_threads_start_under_a_large_limit_on_the_stack(tmp_path: Path) -> None:
    run_within(tmp_path, {resource.RLIMIT_AS: 8192, resource.RLIMIT_STACK: 1024}, accept=["all"])
