"""Random combinations of features on tiny grids, against the manual's equations in NumPy.

That sees what the engine shares with its own reference. ADHEX_COMBINATIONS=FIRST-LAST asks for
other seeds.
"""

import csv
import json
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import ROOT, adhex, adhex_json
from numpy_mesh import AXES, FIBRE, Array, Fields, Mesh
from numpy_models import MODELS, Heart
from numpy_run import Beat
from numpy_source import source_values
from random_case import Case
from random_outputs import CaseWithOutputs
from random_signals import OTHER_TERMS, CaseWithSignals
from random_stimuli import Keys

FIRST, LAST = map(int, os.environ.get("ADHEX_COMBINATIONS", "0-35").split("-"))
SEEDS = range(FIRST, LAST + 1)
OF_HEARTS = [s for s in SEEDS if issubclass(list(MODELS.values())[s % len(MODELS)], Heart)]


@pytest.fixture(scope="module", autouse=True)
def plug_in(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    folder = tmp_path_factory.mktemp("models")
    adhex("models", "build", ROOT / "tests/models/lopsided.hpp", "--out", folder)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ADHEX_MODELS", str(folder))
        yield


def command(name: str, case: Case, job: Keys, *options: object) -> Any:
    file = case.folder / "job.json"
    file.write_text(json.dumps(job))
    return adhex_json(name, file, *options)


class Run:
    """On random nodes, threads and vector instructions, unless the options say otherwise."""

    def __init__(self, case: Case, job: Keys, *options: object) -> None:
        self.folder = Path(tempfile.mkdtemp(dir=case.folder))
        pick = case.dice.pick
        options = options or ("--nodes", pick(1, 2, 3), "--threads", pick(1, 2))
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("ADHEX_VECTORS", pick("avx512", "avx2", "portable"))
            self.info = command("run", case, job, "--out", self.folder, *options)
        assert "changed by itself" not in str(self.info.get("recoveries")), "a false alarm"
        self.arrays = {path.stem: np.load(path) for path in self.folder.glob("*.npy")}


def assert_close(what: str, found: Array, right: Array, within: float, floor: float = 0) -> None:
    """Relative to the largest magnitude, or to `floor`. NaN must lie in the same places."""
    size = max(np.abs(np.nan_to_num(right)).max(), floor)
    np.testing.assert_allclose(found, right, rtol=0, atol=within * size, err_msg=what)


def compare_with_numpy(case: Case, run: Run, p: Fields, beats: list[Beat]) -> None:
    readouts = case.simulation.readouts(p, beats)
    for name, values in readouts.items():
        assert_close(name, run.arrays[name], values, 1e-9, floor=1e-30)
    assert_close("misfit", run.info["misfit"], case.simulation.loss(beats, readouts), 1e-9, 1e-9)


def compare_with_a_complex_step(case: Case, run: Run, key: str) -> None:
    moved, terms = dict(case.p), []
    for name in FIBRE if key == "fibres" else [key]:
        way = case.dice.uniform(-1, 1, case.mesh.size) * (1 if name in FIBRE else case.p[name])
        gradient = run.arrays[f"grad_{name}"].ravel()
        assert not gradient[~case.mesh.live].any(), name
        moved[name] = case.p[name] + 1e-40j * way
        terms.append(gradient * way)
    loss = case.simulation.loss(case.beats, case.simulation.readouts(moved, case.beats))
    floor = max(np.abs(terms).sum(), 1e-6 * abs(loss))
    assert_close(f"slope by {key}", np.sum(terms), loss.imag / 1e-40, 1e-8, floor)


def compare_by_initial_state(case: Case, run: Run, key: str) -> None:
    assert isinstance(case.model, Heart)
    state, beats, terms = case.model.states.index(key.removeprefix("initial_")), [], []
    for number, beat in enumerate(case.beats):
        way = case.dice.uniform(-1, 1, case.mesh.size)
        initial = list(beat["initial"])
        initial[state] = initial[state] + 1e-40j * way
        beats.append(beat | {"initial": initial})
        terms.append(run.arrays[f"grad_{key}_{number}"].ravel() * way)
    loss = case.simulation.loss(beats, case.simulation.readouts(case.p, beats))
    floor = max(np.abs(terms).sum(), 1e-6 * abs(loss))
    assert_close(f"slope by {key}", np.sum(terms), loss.imag / 1e-40, 1e-8, floor)


def compare_runs(run: Run, other: Run) -> None:
    """Times, traces and signals have the same bits, and other sums over cells agree to 1e-12."""
    assert run.arrays.keys() == other.arrays.keys()
    assert_close("loss", run.info["loss"], other.info["loss"], 1e-12, floor=1e-3)
    by_fibres = [np.abs(a).max() for name, a in other.arrays.items() if "fibre" in name]
    for name, values in other.arrays.items():
        floor = max(by_fibres) if "fibre" in name else 0
        assert_close(name, run.arrays[name], values, 1e-12 * name.startswith("grad_"), floor)


def check_gradient(case: Case, run: Run) -> None:
    compare_with_numpy(case, run, case.p, case.beats)
    for key in case.job["differentiate"]:
        is_state = key.startswith("initial_")
        (compare_by_initial_state if is_state else compare_with_a_complex_step)(case, run, key)
    compare_runs(run, Run(case, case.job, "--reference"))
    compare_runs(run, Run(case, case.with_other_blocks()))
    limit = command("check", case, case.job)["stability_limit"]
    assert_close("stability limit", limit, case.model.stable_step(case.p), 1e-6)


def check_near_a_fit(case: Case, run: Run) -> None:
    """With the job's own signals as its only recordings, but for a small noise."""
    beats, noise = [], 10 ** case.dice.uniform(-9, -2)
    for number, beat in enumerate(case.job["beat"]):
        own = run.arrays[f"signals_{number}"]
        recorded = case.files.array(own + noise * own.std() * case.dice.normal(size=own.shape))
        kept = beat.keys() - OTHER_TERMS - {"signal_cotangent", "signal_gain"}
        beats.append({key: beat[key] for key in kept} | {"observed_signals": recorded})
    near = case.job | {"beat": beats}
    compare_runs(Run(case, near), Run(case, near, "--reference"))


def with_fitted_points(case: Case, run: Run, number: int) -> Beat:
    """The beat with only those times that the result says are in its loss."""
    beat, fit = case.beats[number], case.job["fit"]
    if wrong := run.info["beats"][number].get("repolarisation_set_aside"):
        kept, points = beat["later"]["observed"].copy(), np.transpose(wrong)
        kept[points - 1 if points.ndim == 1 else np.ravel_multi_index(points, case.mesh.shape)] = (
            np.nan
        )
        beat = beat | {"later": beat["later"] | {"observed": kept}}
    if "observed" not in beat or not (fit["screen"] or fit.get("held_out")):
        return beat
    times = np.full_like(beat["observed"], np.nan)
    with (run.folder / f"residuals_{number}.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["role"] in ("fitted", "unreached")]
    for row in rows:
        if "electrodes" in beat:
            point = int(row["electrode"]) - 1
        else:
            point = int(np.ravel_multi_index([int(row[axis]) for axis in "ijk"], case.mesh.shape))
        times[point] = beat["observed"][point]
    return beat | {"observed": times}


def with_fitted_sources(case: Case, beat: Beat, sources: list[Keys]) -> Beat:
    mesh, grid, each = case.mesh, case.job["grid"], list(beat["each_stimulus"])
    extent = (np.array(mesh.shape) - 1) * mesh.h
    edges = (extent.min() == 0) | ("mask" not in grid) & (extent >= 2 * extent.min())
    open_axes = edges & (extent > 0) & ~np.array(grid.get("periodic", False))
    for source in sources:
        each[source["stimulus"]] = source_values(
            source, mesh, open_axes, case.simulation.dt, case.simulation.steps
        )
    return beat | {"sources": sum(each)}


def regulariser(mesh: Mesh, kind: str, levels: Array) -> Any:
    """Of weight 1, for one column of levels or the fibres' three."""
    q = np.zeros(mesh.size)
    for offset, spacing in zip(AXES, mesh.h, strict=True):
        here, there = mesh.neighbours(offset)
        a, b = levels[here], levels[there]
        q[here] += ((np.cross(a, b) if a.shape[1] == 3 else b - a) ** 2).sum(1) / spacing**2
    rounding = 0.05 if levels.shape[1] == 3 else 0.003
    return (q / 2 if kind == "smoothness" else np.sqrt(q + rounding**2) - rounding)[
        mesh.live
    ].mean()


def penalty(case: Case, p: Fields) -> Any:
    fit, total = case.job["fit"], 0
    for name in fit["parameters"]:
        parts = [p[part] for part in (FIBRE if name == "fibres" else [name])]
        values = np.where(case.mesh.live[:, None], np.column_stack(parts), 1)
        if name == "fibres":
            weight, levels = (
                fit["fibre_smoothness"],
                values / np.linalg.norm(values, axis=1)[:, None],
            )
        else:
            weight, levels = fit["smoothness"], np.log(values)
        total += weight * regulariser(case.mesh, fit["regulariser"], levels)
    return total


def check_fits_loss(case: Case, run: Run, p: Fields) -> None:
    """Total variation smooths the change between sparse electrodes, which hides the last levels.
    test_smoothed_change.py finds those again."""
    first = run.info["history"][0]
    assert_close("first loss", first["loss"], first["misfit"] + penalty(case, case.p), 1e-5)
    timed = [beat for beat in case.beats if "observed" in beat]
    sparse = timed and all("electrodes" in beat for beat in timed)
    if not (sparse and case.job["fit"]["regulariser"] == "total_variation"):
        assert_close("loss", run.info["loss"], run.info["misfit"] + penalty(case, p), 1e-5)


def check_fit(case: Case, run: Run) -> None:
    fit, live, p = case.job["fit"], case.mesh.live, dict(case.p)
    for name in fit["parameters"]:
        values = np.where(live[:, None], run.arrays[name].reshape(case.mesh.size, -1), 1)
        p |= dict(zip(FIBRE if name == "fibres" else [name], values.T, strict=True))
        if name == "fibres":
            assert_close("the fibres' length", np.linalg.norm(values[live], axis=1), 1, 1e-12)
        else:
            assert_close(name, values[live], values[live].clip(*fit["bounds"][name]), 1e-15)
    beats = [
        with_fitted_sources(case, with_fitted_points(case, run, number), found.get("sources", []))
        for number, found in enumerate(run.info["beats"])
    ]
    compare_with_numpy(case, run, p, [beat | {"is_fitted": True} for beat in beats])
    if "regulariser" in fit:
        check_fits_loss(case, run, p)


def check(case: Case) -> Run:
    run = Run(case, case.job)
    (check_fit if case.fit else check_gradient)(case, run)

    needs = command("check", case, case.job)
    least, ample = needs["least_memory"], needs["ample_memory"]
    memory = int(least + case.dice.pick(0.05, 0.3, 1) * (ample - least)) + 4096
    resources = {"save_every": case.dice.pick(0, 7, 40), "memory_per_node": memory}
    assert Run(case, case.job | {"resources": resources}).info["digest"] == run.info["digest"]
    return run


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_job_follows_the_manual(seed: int, tmp_path: Path) -> None:
    check(Case(seed, tmp_path))


@pytest.mark.parametrize("seed", OF_HEARTS)
def test_a_random_job_with_signals_follows_the_manual(seed: int, tmp_path: Path) -> None:
    case = CaseWithSignals(seed, tmp_path)
    run = check(case)
    if not case.fit:
        check_near_a_fit(case, run)


@pytest.mark.parametrize("seed", OF_HEARTS)
def test_a_random_job_with_frames_states_and_repolarisation_follows_the_manual(
    seed: int, tmp_path: Path
) -> None:
    case = CaseWithOutputs(seed, tmp_path)
    arrays = check(case).arrays
    # `verify` has finite differences too. It refuses a loss that no parameter moves.
    if any(arrays[name].any() for name in arrays if name.startswith("grad_")):
        assert all(one["passed"] for one in command("verify", case, case.job)["checks"])
