"""The least memory that `check` states holds for jobs that bring far more than their cells."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
from harness import adhex_json, lasting_cluster

MIB = 2**20
TISSUE = {"tissue": {"sigma_l": 0.3, "sigma_t": 0.1}}
SPHERE = {"center": [1, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5}


def heart(kind, shape, blocks, steps, beats, **more):
    grid = {"shape": shape, "spacing": 0.25, "blocks": blocks}
    time = {"dt": 0.025, "steps": steps} | more.pop("time", {})
    return {"kind": kind, "grid": grid, "time": time, "beat": beats} | TISSUE | more


def tiny_blocks(folder):
    beat = {"stimulus": [SPHERE], "observed": 1.0}
    return heart("gradient", [6, 6, 6], [6, 6, 6], 16, [beat], time={"round_steps": 8})


def wide_sources(folder):
    sources = [SPHERE | {"radius": 20, "amplitude": 0.005, "pinned": False}] * 50
    return heart("gradient", [32, 32, 32], [2, 1, 1], 8, [{"stimulus": sources, "observed": 1.0}])


def speckled_regions(folder):
    np.save(folder / "region.npy", np.indices((32, 32, 32)).sum(0) % 2)
    stimuli = [{"region": "region.npy", "duration": 2, "amplitude": 0.001}] * 200
    return heart("gradient", [32, 32, 32], [2, 1, 1], 8, [{"stimulus": stimuli, "observed": 1.0}])


def wide_waves(folder):
    shots = [
        {
            "receivers": [[3, 3, 3]],
            "stimulus": [
                {"lo": [1 + n / 64] * 3, "hi": [7, 7, 7], "amplitude": 1, "frequency": 100}
                for n in range(40)
            ],
        }
    ] * 10
    grid = {"shape": [32, 32, 32], "spacing": 0.25}
    return {"kind": "forward", "model": {"name": "acoustic"}, "grid": grid, "beat": shots} | {
        "time": {"dt": 4e-5, "steps": 4}
    }


def surveys(folder):
    np.save(folder / "chirp.npy", np.sin(1e-3 * np.arange(4000)))
    element = {"center": [1, 1, 0], "radius": 0.1, "amplitude": 1, "wavelet": "chirp.npy"}
    shots = [{"receivers": [[3, 3, 0]], "stimulus": [element] * 256}] * 8
    grid = {"shape": [16, 16, 1], "spacing": 0.25}
    return {"kind": "forward", "model": {"name": "acoustic"}, "grid": grid, "beat": shots} | {
        "time": {"dt": 4e-5, "steps": 4000}
    }


def electrodes(folder, kind="gradient", beats=4, **more):
    places = np.random.default_rng(0).uniform(0, 3.75, (200_000, 3))
    np.save(folder / "points.npy", np.column_stack([places, np.linalg.norm(places - 1, axis=1)]))
    beat = {"stimulus": [SPHERE], "observed": "points.npy"}
    return heart(kind, [16, 16, 16], [2, 1, 1], 400, [beat] * beats, **more)


def fitted_electrodes(folder):
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 1}
    return electrodes(folder, "fit", 1, fit=fit | {"pinned": True})


def regions(folder):
    np.save(folder / "regions.npy", np.arange(32 * 32 * 4, dtype=np.int32).reshape(32, 32, 4))
    fit = {"parameters": ["sigma_l", "fibres"], "bounds": {"sigma_l": [0.05, 0.4]}}
    fit |= {"iterations": 1, "regions": "regions.npy", "pinned": True}
    beat = {"stimulus": [SPHERE], "observed": 2.0}
    return heart("fit", [32, 32, 4], [4, 2, 1], 100, [beat], fit=fit)


def followed_paths(folder):
    shape = [128, 96, 64]
    np.save(folder / "mask.npy", np.indices(shape).sum(0) < 280)
    np.save(folder / "sigma.npy", np.random.default_rng(0).uniform(0.1, 0.2, shape))
    np.save(folder / "fibres.npy", np.random.default_rng(1).uniform(0.5, 1, [*shape, 3]))
    tissue = {"sigma_l": "sigma.npy", "sigma_t": "sigma.npy", "fibres": "fibres.npy"}
    beat = {"stimulus": [SPHERE | {"radius": 35}], "observed": 10.0}
    return heart("gradient", shape, [1, 1, 1], 48, [beat] * 2, tissue=tissue)


def many_leads(folder):
    dice = np.random.default_rng(0)
    np.save(folder / "signals.npy", dice.normal(size=(1024, 400)))
    signals = {"positions": dice.uniform(0, 4, (1024, 3)).tolist()}
    beats = [{"stimulus": [SPHERE], "observed_signals": "signals.npy"}] * 2
    time = {"trace_interval": 0.025}
    return heart("gradient", [16, 16, 8], [2, 2, 1], 400, beats, signals=signals, time=time)


@pytest.mark.parametrize(
    "make",
    [
        tiny_blocks,
        wide_sources,
        speckled_regions,
        wide_waves,
        surveys,
        electrodes,
        fitted_electrodes,
        regions,
        followed_paths,
        many_leads,
    ],
)
def test_a_node_keeps_near_the_least(tmp_path, make):
    path, job = tmp_path / "job.json", make(tmp_path) | {"accept": ["all"]}
    path.write_text(json.dumps(job))
    limit = adhex_json("check", path)["least_memory"] + 8 * MIB
    path.write_text(json.dumps(job | {"resources": {"memory_per_node": limit}}))
    with lasting_cluster(tmp_path / "cluster", nodes=1, threads=2) as cluster:
        cluster.result(cluster.submit(path), tmp_path / "out")
        status = Path(f"/proc/{cluster.pid(cluster.nodes[0])}/status").read_text()
    peak = 1024 * int(re.findall(r"VmHWM:\s+(\d+)", status)[0])
    assert peak <= limit + 40 * MIB
    assert peak > limit / 4 or make is wide_waves
