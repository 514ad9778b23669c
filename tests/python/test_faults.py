"""Whatever befalls the caller or its cluster, a call ends, and no finished work is lost."""

import itertools
import logging
import os
import pickle
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import adhex
import pytest
from adhex import _core, _ending
from harness import (
    PATIENCE,
    LastingCluster,
    lasting_cluster,
    read_result,
    wait_until,
    write_job,
    write_long_fit,
)
from tiny import tiny_job

ENDLESS = {"dt": 0.05, "steps": 5_000_000, "dense": True}
CALLS = ("submit", "wait", "fetch", "end", "close")


@pytest.fixture(autouse=True)
def own_folders(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))


def nodes_in(folder: Path) -> list[int]:
    """The processes of the temporary clusters whose files are there."""
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = file.read_bytes()
        except OSError:
            continue
        if b"--lifeline" in words and bytes(folder) + b"/" in words:
            found.append(int(file.parent.name))
    return sorted(found)


def folders_named_by(error: BaseException) -> list[Path]:
    notes = "\n".join(getattr(error, "__notes__", []))
    return list(map(Path, re.findall(r"wrote the result to (.*)", notes)))


def python(script: str, *arguments: object) -> str:
    """What a script prints. It must exit with 0, and its children must end."""
    words = [sys.executable, "-c", f"import adhex, os, sys, threading, tiny\n{script}"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.check_output(
        [*words, *map(str, arguments)], env=environment, text=True, timeout=PATIENCE
    )


def ctrl_c(_folder: Path) -> None:
    signal.raise_signal(signal.SIGINT)


def fork(_folder: Path) -> None:
    if (child := os.fork()) == 0:
        os._exit(0)
    os.waitpid(child, 0)


def closed_pipe(_folder: Path) -> None:
    raise BrokenPipeError


def dead_node(folder: Path) -> None:
    for pid in nodes_in(folder)[:1]:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("fault", [ctrl_c, fork, closed_pipe, dead_node])
@pytest.mark.parametrize("own_cluster", [True, False])
def test_a_fault_at_any_call_of_a_run_loses_no_finished_fit(
    fault: Callable[[Path], None], own_cluster: bool, tmp_path: Path
) -> None:
    fit = write_job(tmp_path / "fit", kind="fit", shape=(12, 8, 4), blocks=(2, 1, 1), iterations=2)
    digest = adhex.run(fit, threads=1).digest

    def run_with_fault_at(moment: int) -> bool:
        """Whether the run has such a moment. There is one before and one after each call."""
        moments, returned = itertools.count(), []

        def faulty(name: str, call: Callable[..., Any]) -> Callable[..., Any]:
            def wrapped(*arguments: Any) -> Any:
                if next(moments) == moment:
                    fault(tmp_path)
                value = call(*arguments)
                returned.append(name)
                if next(moments) == moment:
                    fault(tmp_path)
                return value

            return wrapped

        cluster = None if own_cluster else adhex.Cluster(nodes=2, threads=1)
        with pytest.MonkeyPatch.context() as patch:
            for name in CALLS:
                patch.setattr(_core.Connection, name, faulty(name, getattr(_core.Connection, name)))
            try:
                result = cluster.run(fit) if cluster else adhex.run(fit, nodes=2, threads=1)
                assert result.digest == digest
            except (KeyboardInterrupt, BrokenPipeError, adhex.RefusedError) as error:
                kept = [read_result(folder)["digest"] for folder in folders_named_by(error)]
                assert fault is not fork
                assert kept == [digest] or "wait" not in returned[:2], (moment, returned)
        if cluster:
            cluster.close()
        return next(moments) > moment

    assert sum(itertools.takewhile(bool, map(run_with_fault_at, itertools.count()))) >= 8


def test_a_lost_node_leaves_finished_results_and_a_fits_iterations(tmp_path: Path) -> None:
    fit = write_long_fit(tmp_path / "fit")
    with adhex.Cluster(nodes=2, threads=1) as cluster:
        finished = cluster.submit(tiny_job())
        digest = finished.result().digest

        def kill() -> None:
            wait_until(lambda: any(len(job["history"]) > 2 for job in cluster.status()["jobs"]))
            dead_node(tmp_path)

        threading.Thread(target=kill).start()
        with pytest.raises(adhex.RefusedError, match="too few nodes") as raised:
            cluster.run(fit)
        assert finished.result().digest == digest
        with pytest.raises(adhex.RefusedError, match="too few nodes"):
            cluster.submit(tiny_job())
    (folder,) = folders_named_by(raised.value)
    assert len(read_result(folder)["history"]) > 2


def test_a_copy_of_a_temporary_cluster_waits_for_no_node_that_has_ended(tmp_path: Path) -> None:
    with adhex.Cluster(threads=1) as cluster:
        copy = pickle.loads(pickle.dumps(cluster))
        finished = copy.submit(tiny_job())
        finished.wait()
        running = copy.submit(tiny_job(time=ENDLESS))
        dead_node(tmp_path)
        for call in running.wait, finished.result, lambda: copy.submit(tiny_job()):
            with pytest.raises(adhex.RefusedError, match="ended"):
                call()


def test_functions_replace_their_cluster_once_its_node_has_died(tmp_path: Path) -> None:
    printed = python(
        "f = adhex.value_and_grad(tiny.tiny_job(), ['sigma_l'])\n"
        "print(f([0.2])[0])\n"
        "node = int(open(f'/proc/self/task/{os.getpid()}/children').read())\n"
        "os.kill(node, 9)\n"
        "os.waitid(os.P_PID, node, os.WEXITED | os.WNOWAIT)\n"
        "print(f([0.2])[0])"
    )
    before, after = printed.split()
    assert before == after
    wait_until(lambda: not nodes_in(tmp_path))


def test_a_run_keeps_a_result_whose_pieces_are_away(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    fetch = adhex.Future._fetch
    with lasting_cluster(tmp_path / "cluster", nodes=1) as lab:

        def without_pieces(future: adhex.Future, **options: Any) -> adhex.Result:
            for piece in lab.data("n0").glob(f"pieces-*/**/precious-{future.id}-*"):
                piece.unlink()
            lab.restart("n0")
            return fetch(future, **options)

        monkeypatch.setattr(adhex.Future, "_fetch", without_pieces)
        with pytest.raises(adhex.RefusedError, match=r"cluster\.future\(1\)"):
            adhex.Cluster(lab.file).run(tiny_job())
        assert "it was done" in lab.json("status", 1)["reason"]


def test_a_caller_that_was_away_keeps_its_fits_preview(
    shared_cluster: LastingCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It takes 20 s, for which the caller must stay away."""
    wait, jobs = adhex.Future._wait, []

    def away_and_then_interrupted(future: adhex.Future, *given: Any, **named: Any) -> bool:
        if future.id not in jobs:
            jobs.append(future.id)
            if len(jobs) == 2:
                raise KeyboardInterrupt
            while len(future.status()["history"]) < 3:
                future._connection.attend(future._ref)
            wait_until(lambda: future.status()["state"] == "cancelled")
        return wait(future, *given, **named)

    cluster = adhex.Cluster(shared_cluster.file)
    fit = write_long_fit(tmp_path, shape=(48, 16, 8), steps=1000)
    monkeypatch.setattr(adhex.Future, "_wait", away_and_then_interrupted)
    with pytest.raises(KeyboardInterrupt) as raised:
        cluster.run(fit)
    assert any(f"cluster.future({jobs[0]})" in note for note in raised.value.__notes__)
    monkeypatch.undo()
    old = cluster.future(jobs[0])
    preview = old.preview()

    later = cluster.submit(tiny_job(), queue="/later")
    _ending.end_delivered([old, later], later.result())
    assert old.status()["state"] == "cancelled", "a result with fewer iterations replaces nothing"
    _ending.end_delivered([old, later], preview)
    with pytest.raises(adhex.BadInputError, match="removed"):
        old.status()


def test_a_future_takes_no_other_job_for_its_own(tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as lab:
        cluster = adhex.Cluster(lab.file)
        old = cluster.submit(tiny_job(), key="monday")
        pickled = pickle.dumps(old)
        lab.cut_power()
        shutil.rmtree(lab.data("n0"))
        lab.count_from_one_again()
        lab.restart("n0")
        new = cluster.submit(tiny_job(kind="forward"), key="monday")
        new.wait()
        assert new.id == old.id
        for future in old, pickle.loads(pickled):
            for call in "result", "preview", "status", "cancel", "remove", "rerun":
                with pytest.raises(adhex.BadInputError, match="another job has its id"):
                    getattr(future, call)()
        assert cluster.future(old.id).result().info["kind"] == "forward"


def test_a_download_whose_pieces_are_freed_ends_though_a_node_is_down(
    cluster: LastingCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    lab = adhex.Cluster(cluster.file)
    cluster.signal(next(node for node in cluster.nodes if node != lab.status()["leader"]))
    fit = lab.submit(write_long_fit(tmp_path))
    wait_until(lambda: len(fit.status()["history"]) > 1)
    numpy, seen = sys.modules["numpy"], []
    empty = numpy.empty

    def pieces() -> set[Path]:
        return set(cluster.folder.glob(f"nodes/*/data/pieces-*/**/*-{fit.id}-*"))

    def late(shape: Any) -> Any:
        """The client makes its arrays after it has read the record, and before it fetches."""
        if not seen:
            seen.append(len(fit.status()["history"]))
            before = {piece.name for piece in pieces()}
            wait_until(lambda: len(fit.status()["history"]) > seen[0] + 1)
            wait_until(lambda: len(before & {piece.name for piece in pieces()}) < len(before) / 2)
        return empty(shape)

    monkeypatch.setattr(numpy, "empty", late)
    assert len(fit.preview().info["history"]) > seen[0]


def test_a_temporary_cluster_ends_with_its_program_and_says_so(tmp_path: Path) -> None:
    printed = python(
        "cluster = adhex.Cluster(threads=1)\n"
        f"future = cluster.submit(tiny.tiny_job(time={ENDLESS}))\n"
        "reading, writing = os.pipe()\n"
        "if os.fork():\n"
        "    os.read(reading, 1)\n"
        "    os._exit(0)\n"
        "future.status()\n"
        "os.write(writing, b'.')\n"
        "try: future.wait()\n"
        "except adhex.Error as error: print(error)"
    )
    assert "temporary cluster has ended" in printed
    wait_until(lambda: not nodes_in(tmp_path) and not any(tmp_path.iterdir()))


def test_children_that_are_forked_beside_running_calls_work(tmp_path: Path) -> None:
    printed = python(
        "import h5py, signal\n"
        "with h5py.File(sys.argv[1], 'w') as file: file['sigma'] = tiny.SIGMA_L\n"
        "job = adhex.Job(tiny.tiny_job()).replace(tissue={'sigma_l': sys.argv[1] + ':sigma'})\n"
        "def check():\n"
        "    while True: job.check()\n"
        "for _ in range(3): threading.Thread(target=check, daemon=True).start()\n"
        "for _ in range(100):\n"
        "    if (child := os.fork()) == 0:\n"
        "        signal.alarm(100)\n"
        "        os._exit(job.check()['steps'] != 100)\n"
        "    assert os.waitpid(child, 0)[1] == 0\n"
        "print('all')",
        tmp_path / "case.h5",
    )
    assert printed == "all\n"


def test_a_program_ends_beside_a_waiting_daemon_thread(tmp_path: Path) -> None:
    printed = python(
        "import time\n"
        "class Slow:\n"
        "    def __del__(self, sleep=time.sleep): sleep(0.1)\n"
        "sys.modules['slow'] = Slow()\n"
        "cluster = adhex.Cluster(threads=1)\n"
        f"future = cluster.submit(tiny.tiny_job(time={ENDLESS}))\n"
        "threading.Thread(target=future.result, daemon=True).start()\n"
        "while future.status()['step'] == 0: time.sleep(0.01)\n"
        "print('ended')"
    )
    assert printed == "ended\n"
    wait_until(lambda: not nodes_in(tmp_path))


def test_unpickled_futures_share_their_connections(shared_cluster: LastingCluster) -> None:
    future = adhex.Cluster(shared_cluster.file).submit(tiny_job(), queue="/many")
    future.wait()
    before = len(os.listdir("/proc/self/fd"))
    copies = [pickle.loads(pickle.dumps(future)) for _ in range(300)]
    assert all(copy.done() for copy in copies)
    assert len(os.listdir("/proc/self/fd")) < before + 50


def test_results_says_what_it_holds_back(caplog: pytest.LogCaptureFixture) -> None:
    with adhex.Cluster(threads=2) as cluster, caplog.at_level(logging.WARNING, "adhex"):
        slow = cluster.submit(tiny_job(time=ENDLESS))
        cluster.submit(tiny_job(), queue="/other").cancel()
        assert cluster.results() == []
        assert f"held back behind job {slow.id}" in caplog.text
