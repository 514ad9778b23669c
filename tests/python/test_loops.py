"""A researcher's own loop does no work twice, runs side by side, and leaves nothing behind."""

import ctypes
import gc
import multiprocessing
import os
import pickle
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import adhex
import adhex._own_cluster
import adhex.jax
import jax
import jax.numpy as jnp
import numpy as np
import pytest
from adhex._pause import PausedJob
from adhex._simulations import ActivationMaps, _Pass
from harness import LastingCluster, wait_until, write_job
from harness import adhex as run_adhex
from tiny import SHAPE, SIGMA_L, tiny_job

jax.config.update("jax_enable_x64", True)

COTANGENT = np.random.default_rng(1).normal(size=(2, *SHAPE))


@pytest.fixture
def local() -> Iterator[adhex.Cluster]:
    """One for each test, since an earlier test's functions may still have paused jobs."""
    with adhex.Cluster(nodes=2, threads=1) as running:
        yield running


def unfinished(cluster: adhex.Cluster) -> list[Any]:
    return [job for job in cluster.status()["jobs"] if not job["released"]]


def last_id(cluster: adhex.Cluster) -> int:
    return int(cluster.run(tiny_job()).info["sequence"])


def engines_gradient(cluster: adhex.Cluster) -> Any:
    pairs = zip(tiny_job()["beat"], COTANGENT, strict=True)
    beats = [{"stimulus": beat["stimulus"], "cotangent": seed} for beat, seed in pairs]
    return cluster.run(tiny_job(beat=beats)).gradient("sigma_l")


@pytest.mark.parametrize("transform", [lambda f: f, jax.jit])
def test_a_gradient_is_one_job_for_each_beat(local: adhex.Cluster, transform: Any) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    before = last_id(local)
    gradient = np.asarray(transform(jax.grad(lambda x: (maps(x) * COTANGENT).sum()))(SIGMA_L))
    assert last_id(local) - before == len(COTANGENT) + 1
    np.testing.assert_array_equal(gradient, engines_gradient(local))


def test_a_fault_while_the_maps_are_fetched_costs_no_second_job(
    local: adhex.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    fetch, failed = adhex.Future._fetch, set()

    def fail_once(future: adhex.Future, **options: Any) -> Any:
        if options.get("paused") and future.id not in failed:
            failed.add(future.id)
            raise adhex.Error(f"job {future.id} is not released yet")
        return fetch(future, **options)

    monkeypatch.setattr(adhex.Future, "_fetch", fail_once)
    test_a_gradient_is_one_job_for_each_beat(local, lambda f: f)
    assert failed


def test_a_backward_pass_needs_no_pause(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    times, backward = jax.vjp(maps, SIGMA_L)
    np.testing.assert_array_equal(times, maps(SIGMA_L))
    first, second = unfinished(local)
    assert first["waits_for"] == second["waits_for"] == "its cotangent"
    local.future(first["id"]).cancel()
    for _ in range(2):
        np.testing.assert_array_equal(backward(COTANGENT)[0], engines_gradient(local))
    assert {first["id"], second["id"]}.isdisjoint(job["id"] for job in local.status()["jobs"])
    _, backward = jax.vjp(maps, SIGMA_L)
    assert unfinished(local) == [], "beats whose pause has failed don't try again at once"
    np.testing.assert_array_equal(backward(COTANGENT)[0], engines_gradient(local))


def test_a_backward_pass_without_a_pause_is_still_a_job_for_each_beat(local: adhex.Cluster) -> None:
    """Each job decides on its own dense rerun, so one job for all could give other bits."""
    _, backward = jax.vjp(adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local), SIGMA_L)
    backward(COTANGENT)
    before = last_id(local)
    backward(COTANGENT)
    assert last_id(local) - before == len(COTANGENT) + 1


def test_a_lost_pause_changes_no_bit_of_later_maps(local: adhex.Cluster) -> None:
    """In one job, the beat with an initial state would keep the other's tiles awake."""
    site = {"center": [2, 2, 0], "radius": 1.5, "duration": 2, "amplitude": 0.9}
    job = {
        "kind": "forward",
        "grid": {"shape": [48, 48, 1], "spacing": 0.5},
        "time": {"duration": 70},
        "tissue": {"sigma_l": 0.45, "sigma_t": 0.3},
        "beat": [{"stimulus": [site]}, {"stimulus": [site], "initial": {"h": 0.9}}],
    }
    maps = adhex.jax.activation_maps(job, ["sigma_l"], local)
    times, backward = jax.vjp(maps, 0.45)
    local.future(unfinished(local)[0]["id"]).cancel()
    backward(times)
    np.testing.assert_array_equal(jax.vjp(maps, 0.45)[0], times)


def test_a_cotangent_is_sent_again_after_a_restore(
    cluster: LastingCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    with adhex.Cluster(cluster.file) as lab:
        one_beat = tiny_job() | {"beat": tiny_job()["beat"][:1]}
        maps = adhex.jax.activation_maps(one_beat, ["sigma_l"], lab)
        right = jax.vjp(maps, SIGMA_L)[1](COTANGENT[:1])[0]
        _, backward = jax.vjp(maps, SIGMA_L)
        data = ["--cluster", cluster.file, "--data", cluster.data(lab.status()["leader"])]
        run_adhex("records", "backup", tmp_path / "records.bak", *data)
        collect = lab._collect

        def restore_and_collect(*arguments: Any, **options: Any) -> adhex.Result:
            run_adhex("records", "restore", tmp_path / "records.bak", *data)
            return collect(*arguments, **options)

        monkeypatch.setattr(lab, "_collect", restore_and_collect)
        np.testing.assert_array_equal(backward(COTANGENT[:1])[0], right)


def test_a_paused_gradient_has_no_preview(local: adhex.Cluster) -> None:
    _, backward = jax.vjp(adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local), SIGMA_L)
    with pytest.raises(adhex.Error, match="not released"):
        local.future(unfinished(local)[0]["id"]).preview()
    np.testing.assert_array_equal(backward(COTANGENT)[0], engines_gradient(local))


def test_a_forward_pass_that_runs_is_not_discarded_for_later_ones(
    local: adhex.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    simulation = ActivationMaps(tiny_job(), ["sigma_l"], local, None)
    fields, forward, first = SIGMA_L[None], PausedJob.forward, threading.Lock()

    def after_many_others(job: PausedJob) -> Any:
        if first.acquire(blocking=False):
            simulation._passes.add([_Pass() for _ in range(16)])
            assert not job._done_with
        return forward(job)

    monkeypatch.setattr(PausedJob, "forward", after_many_others)
    _, tickets = simulation.begin(fields)
    gradient = simulation.backward(fields, tickets, COTANGENT)
    np.testing.assert_array_equal(gradient[0], engines_gradient(local))
    assert unfinished(local) == []


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_leaves_its_parents_paused_jobs_alone(local: adhex.Cluster) -> None:
    simulation = ActivationMaps(tiny_job(), ["sigma_l"], local, None)
    _, tickets = simulation.begin(SIGMA_L[None])
    paused = {job["id"] for job in unfinished(local)}
    if (child := os.fork()) == 0:
        os._exit(len(simulation._passes.take(int(tickets)).jobs))
    assert os.waitpid(child, 0)[1] == 0
    assert {job["id"] for job in unfinished(local)} == paused
    simulation.backward(SIGMA_L[None], tickets, COTANGENT)


def test_a_pause_outlasts_a_node_and_its_leader(cluster: LastingCluster) -> None:
    with adhex.Cluster(cluster.file) as lab:
        _, backward = jax.vjp(adhex.jax.activation_maps(tiny_job(), ["sigma_l"], lab), SIGMA_L)
        cluster.signal(lab.status()["leader"])
        np.testing.assert_array_equal(backward(COTANGENT)[0], engines_gradient(lab))
        assert lab.status()["jobs"] == []


def test_vmap_passes_over_a_branch_that_is_not_taken(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    slope = jax.grad(lambda x: jax.lax.cond(x > 0.22, lambda y: maps(y).mean(), lambda y: 2 * y, x))
    np.testing.assert_allclose(jax.vmap(slope)(np.array([0.25, 0.2])), [slope(0.25), 2])


def test_vmap_gives_a_loops_bits(local: adhex.Cluster) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    function = jax.value_and_grad(lambda x: (maps(x) * COTANGENT).sum())
    for count in (3, 9):  # The second are too many to pause.
        batch = SIGMA_L * np.linspace(0.8, 1, count).reshape(-1, 1, 1, 1)
        values, gradients = jax.vmap(function)(batch)
        np.testing.assert_allclose(values[::2], [function(x)[0] for x in batch[::2]], rtol=1e-13)
        np.testing.assert_array_equal(gradients[::2], [function(x)[1] for x in batch[::2]])
    rows = jax.jacrev(lambda x: maps(x)[:, 3, 0, 0])(0.25)
    np.testing.assert_allclose(rows[1], jax.grad(lambda x: maps(x)[1, 3, 0, 0])(0.25))
    assert unfinished(local) == []


def test_beats_run_at_once_and_ctrl_c_ends_them_all(local: adhex.Cluster) -> None:
    def interrupt() -> None:
        wait_until(lambda: len(unfinished(local)) == len(COTANGENT))
        os.kill(os.getpid(), signal.SIGINT)

    endless = tiny_job(time={"dt": 0.05, "steps": 5_000_000, "dense": True})
    maps = adhex.jax.activation_maps(endless, ["sigma_l"], local)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        jax.vjp(maps, SIGMA_L)
    assert unfinished(local) == []


@contextmanager
def openings(folder: Path) -> Iterator[Callable[[], bool]]:
    """Tells whether any file in the folder has been opened or read."""
    libc, open_or_read = ctypes.CDLL(None), 0x21
    events = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(events, bytes(folder), open_or_read) >= 0

    def any_since() -> bool:
        with suppress(BlockingIOError):
            return bool(os.read(events, 1 << 16))
        return False

    yield any_since
    os.close(events)


def test_files_are_read_once(local: adhex.Cluster, tmp_path: Path) -> None:
    job = adhex.Job.load(write_job(tmp_path, mask=np.indices((24, 16, 8))[0] < 20))
    objective = adhex.value_and_grad(job, ["sigma_t"], local)
    with openings(tmp_path) as any_since:
        objective([0.1])
        assert any_since()
        loss, _ = objective([0.08])
        assert not any_since()
        (tmp_path / "lat.npy").touch()
        assert objective([0.08])[0] == loss
        assert any_since()
    assert loss == local.run(job.replace(tissue={"sigma_t": np.full((24, 16, 8), 0.08)})).loss


def test_functions_and_futures_go_to_a_pool(local: adhex.Cluster) -> None:
    points = [[0.2], [0.25]]
    objectives = [adhex.value_and_grad(tiny_job(), ["sigma_l"], to) for to in (local, None)]
    future = local.submit(tiny_job(), queue="/pickled")
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        for objective in objectives:
            assert pool.map(objective, points) == list(map(objectives[0], points))
        assert pool.apply(adhex.Future.result, [future]).digest == future.result().digest
    future.remove()
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local)
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(maps))(0.2), maps(0.2))


def children() -> set[str]:
    pids = set()
    for file in Path("/proc/self/task").glob("*/children"):
        with suppress(OSError):
            pids.update(file.read_text().split())
    return pids


def test_functions_share_a_node_that_ends_with_them(monkeypatch: pytest.MonkeyPatch) -> None:
    gc.collect()
    before = children()
    functions = [adhex.jax.activation_maps(tiny_job(), ["sigma_l"]) for _ in range(3)]
    slopes = {float(jax.jit(jax.grad(lambda x, f=f: jnp.sum(f(x))))(0.3)) for f in functions}
    assert len(slopes) == len(children() - before) == 1
    functions.clear()
    gc.collect()
    assert children() <= before

    monkeypatch.setattr(adhex._own_cluster, "IDLE_SECONDS", 0.05)
    objective = adhex.value_and_grad(tiny_job(), ["sigma_l"])
    loss, _ = objective([0.2])
    wait_until(lambda: children() <= before)
    assert objective([0.2])[0] == loss
