"""Jobs, futures and clusters from Python."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import adhex
import numpy as np
import pytest
from harness import (
    PATIENCE,
    LastingCluster,
    adhex_json,
    read_result,
    wait_until,
    write_endless_job,
    write_long_fit,
)
from sheet import sheet
from tiny import SIGMA_L, tiny_job


def test_a_job_file_gives_the_commands_bits(job: Path, tmp_path: Path) -> None:
    result = adhex.run(job)
    assert result.digest == adhex_json("run", job, "--out", tmp_path / "out")["digest"]
    np.testing.assert_array_equal(result.activation(), np.load(tmp_path / "out/activation_0.npy"))
    gradient = np.load(tmp_path / "out/grad_sigma_l.npy")
    np.testing.assert_array_equal(result.gradient("sigma_l"), gradient)


def test_a_result_and_its_future_write_one_timeline(
    local: adhex.Cluster, job: Path, tmp_path: Path
) -> None:
    future = local.submit(job)
    future.write_timeline(tmp_path / "early.json")
    result = future.result()
    result.write_timeline(str(tmp_path / "late.json"))
    text = (tmp_path / "late.json").read_text()
    assert text == (tmp_path / "early.json").read_text()
    assert json.loads(text)["metadata"]["pace"] == result.info["pace"]
    with pytest.raises(adhex.BadInputError, match="already exists"):
        result.write_timeline(tmp_path / "late.json")


def test_an_arrays_layout_changes_nothing(local: adhex.Cluster, job: Path) -> None:
    sigma = np.load(job.parent / "sigma_l.npy")
    digest = local.run(job).digest
    for same in (sigma, np.asfortranarray(sigma), sigma.astype(">f8"), sigma[::-1].copy()[::-1]):
        assert local.run(adhex.Job.load(job).replace(tissue={"sigma_l": same})).digest == digest
    assert local.run(adhex.Job.load(job).replace(tissue={"sigma_l": sigma[::-1]})).digest != digest


def test_masked_observations_are_not_recorded_ones(local: adhex.Cluster) -> None:
    def digest(change: Any) -> str:
        job = tiny_job()
        job["beat"][0]["observed"] = change(job["beat"][0]["observed"])
        return local.run(job).digest

    masked = digest(lambda times: np.ma.masked_greater(times, 2))
    assert masked == digest(lambda times: np.where(times > 2, np.nan, times))
    assert masked != digest(lambda times: times)


@pytest.mark.parametrize("bad", [-SIGMA_L, SIGMA_L[1:], SIGMA_L * 1j, float("nan"), "none.npy"])
def test_bad_input_names_its_key(local: adhex.Cluster, bad: Any) -> None:
    with pytest.raises(adhex.BadInputError, match="sigma_l"):
        local.submit(adhex.Job(tiny_job()).replace(tissue={"sigma_l": bad}))


def test_a_grid_that_cannot_fit_is_not_read(local: adhex.Cluster) -> None:
    plain = {"sigma_l": 0.2, "sigma_t": 0.1}
    huge = tiny_job(grid={"shape": [4096] * 3, "spacing": 0.25}, tissue=plain)
    for beat in huge["beat"]:
        beat["observed"] = 1
    with pytest.raises(adhex.BadInputError, match="can't fit"):
        local.submit(huge)


def test_a_future_waits_for_its_turn(local: adhex.Cluster, tmp_path: Path) -> None:
    endless = local.submit(write_endless_job(tmp_path), queue="/turn")
    held = local.submit(tiny_job(), queue="/turn")
    wait_until(lambda: held.status()["state"] == "done")
    assert not held.done()
    with pytest.raises(TimeoutError):
        held.result(timeout=0.1)
    assert endless.cancel()
    assert held.result().loss > 0
    assert held.result(timeout=0).loss > 0
    assert [line["state"] for line in local.results("/turn")] == ["cancelled", "done"]
    with pytest.raises(adhex.RefusedError):
        endless.result()


def running(cluster: adhex.Cluster) -> list[Any]:
    return [job for job in cluster.status()["jobs"] if job["state"] == "running"]


def test_ctrl_c_ends_a_run_and_its_job(local: adhex.Cluster, tmp_path: Path) -> None:
    def interrupt() -> None:
        wait_until(lambda: any(job["step"] > 0 for job in running(local)))
        os.kill(os.getpid(), signal.SIGINT)

    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        local.run(write_endless_job(tmp_path))
    assert running(local) == []
    assert local.run(tiny_job()).loss > 0


def test_threads_share_a_cluster(local: adhex.Cluster) -> None:
    jobs = [adhex.Job(tiny_job()).replace(tissue={"sigma_t": 0.05 + i / 100}) for i in range(6)]
    with ThreadPoolExecutor(6) as pool:
        together = [result.digest for result in pool.map(local.run, jobs)]
    assert together == [local.run(job).digest for job in jobs]
    assert len(set(together)) == 6


def test_closing_ends_the_waits_of_other_threads(tmp_path: Path) -> None:
    with ThreadPoolExecutor(1) as pool:
        with adhex.Cluster(threads=1) as own:
            future = own.submit(write_endless_job(tmp_path))
            waiting = pool.submit(future.wait)
            wait_until(lambda: future.status()["step"] > 0)
        assert isinstance(waiting.exception(), adhex.Error)
    with pytest.raises(adhex.Error, match="closed"):
        own.status()


def test_a_lasting_cluster_keeps_results(shared_cluster: LastingCluster, tmp_path: Path) -> None:
    with adhex.Cluster(shared_cluster.file) as first:
        job_id = first.submit(tiny_job()).id
    future = adhex.Cluster(shared_cluster.file).future(job_id)
    future.write(tmp_path / "out")
    assert future.result().digest == read_result(tmp_path / "out")["digest"]
    future.remove()
    with pytest.raises(adhex.BadInputError):
        future.status()


def fail_to_fetch(_future: adhex.Future, **_options: bool) -> None:
    raise MemoryError


def test_a_result_that_is_not_delivered_is_kept(
    local: adhex.Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    digest = local.run(tiny_job()).digest
    with monkeypatch.context() as patch:
        patch.setattr(adhex.Future, "_fetch", fail_to_fetch)
        patch.setattr(tempfile, "tempdir", str(tmp_path))
        with pytest.raises(MemoryError, match=r"cluster\.future"):
            local.run(tiny_job(), queue="/kept")
        with pytest.raises(MemoryError, match="wrote the result"):
            adhex.run(tiny_job(), threads=1)
    (kept,) = local.results("/kept")
    assert local.future(kept["id"]).rerun().result().digest == digest
    assert read_result(next(tmp_path.glob("adhex-result-*")))["digest"] == digest


def test_ctrl_c_keeps_a_fits_iterations(local: adhex.Cluster, tmp_path: Path) -> None:
    def interrupt() -> None:
        wait_until(lambda: any(len(job["history"]) > 2 for job in running(local)))
        os.kill(os.getpid(), signal.SIGINT)

    fit = write_long_fit(tmp_path)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        local.run(fit, queue="/stopped")
    (kept,) = local.results("/stopped")
    assert len(local.future(kept["id"]).result().info["history"]) > 2


FORKING = """
import multiprocessing, adhex, tiny
def digest(_):
    with cluster:
        return cluster.run(tiny.tiny_job()).digest
with adhex.Cluster(threads=1) as cluster:
    first = cluster.run(tiny.tiny_job()).digest
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        assert pool.map(digest, range(3)) == [first] * 3
    assert cluster.run(tiny.tiny_job()).digest == first
"""


def test_a_forked_child_uses_its_parents_cluster_and_leaves_it_running() -> None:
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", FORKING], check=True, env=environment, timeout=PATIENCE)


def test_a_keys_result_is_judged_by_the_doubts_that_it_was_last_given(
    local: adhex.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("ADHEX_ACCEPT", raising=False)
    keys = sheet(time={"duration": 30, "trace_interval": 0.5}, signals={"positions": [[3, 3, 1]]})
    beat = keys["beat"][0] | {"observed_signals": local.run(keys)["signals_0"] / 1000}
    keys |= {"kind": "gradient", "beat": [beat]}
    first = local.submit(keys, key="doubted")
    with pytest.raises(adhex.BadInputError, match='"units"'):
        first.result()
    again = local.submit(keys | {"accept": ["units"]}, key="doubted")
    assert again.id == first.id
    assert again.result().info["loss"] > 0
