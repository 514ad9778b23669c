"""What crosses the network between Python and its cluster."""

import json
from pathlib import Path
from typing import Any

import adhex
import numpy as np
import pytest
from harness import LastingCluster
from tiny import tiny_job

SHAPE = (128, 128, 128)
TISSUE = {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6, "tau_open": 120}
FIELD_BYTES = 8 * np.prod(SHAPE)


def large_job(tissue: dict[str, Any]) -> dict[str, Any]:
    """With five fields it is sent while it is being checked."""
    stimulus = {"center": [1, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "accept": "all",
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [4, 4, 2]},
        "time": {"dt": 0.02, "steps": 64},
        "tissue": tissue,
        "beat": [{"stimulus": [stimulus]}],
    }


def fields() -> dict[str, Any]:
    rng = np.random.default_rng(1)
    return {name: value * rng.uniform(0.9, 1, SHAPE) for name, value in TISSUE.items()}


def test_inputs_are_sent_during_the_check_and_only_once(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    for name, values in fields().items():
        np.save(tmp_path / f"{name}.npy", values)
    path, job = tmp_path / "job.json", large_job({name: f"{name}.npy" for name in TISSUE})
    path.write_text(json.dumps(job | {"time": {"dt": 5, "steps": 64}}))
    assert "stable" in cluster.run("submit", path, code=2).stderr
    assert not cluster.json("status")["jobs"]
    path.write_text(json.dumps(job))
    assert cluster.json("submit", path)["uploaded_bytes"] < len(TISSUE) * FIELD_BYTES
    np.save(tmp_path / "sigma_l.npy", 0.99 * fields()["sigma_l"])
    assert cluster.json("submit", path)["uploaded_bytes"] == FIELD_BYTES


def test_large_arrays_are_copied_and_one_changed_cell_is_seen(local: adhex.Cluster) -> None:
    tissue = fields()
    job = adhex.Job(large_job(tissue))
    turned = job.replace(tissue={"sigma_l": np.asfortranarray(tissue["sigma_l"])})
    tissue["sigma_l"][4, 4, 8] *= 0.9
    digest = local.run(job).digest
    assert local.run(job.replace(tissue={"sigma_l": tissue["sigma_l"]})).digest != digest
    assert local.run(turned).digest == digest


def test_a_result_comes_with_only_the_arrays_that_are_asked_for(local: adhex.Cluster) -> None:
    future = local.submit(tiny_job())
    whole, part = future.result(), future.result(arrays=["grad_sigma_t"])
    assert list(part.arrays) == ["grad_sigma_t"]
    assert len(part.info["outputs"]) == 1 < len(whole.info["outputs"])
    assert (part.loss, part.digest) == (whole.loss, whole.digest)
    np.testing.assert_array_equal(part.gradient("sigma_t"), whole.gradient("sigma_t"))
    assert future.result(arrays=[]).loss == whole.loss
    with pytest.raises(adhex.BadInputError, match="no array 'grad'"):
        future.result(arrays=["grad"])
    future.remove()


def test_frames_that_are_not_asked_for_stay_on_the_cluster(local: adhex.Cluster) -> None:
    job = adhex.Job(tiny_job())
    beat = {"stimulus": job.keys["beat"][0]["stimulus"], "snapshot_times": [1, 2, 3]}
    future = local.submit(job.replace(kind="forward", beat=[beat], differentiate=None))
    whole = future.result()
    assert len(whole.arrays) == 4
    for name, values in whole.arrays.items():
        part = future.result(arrays=[name])
        assert list(part.info["outputs"]) == [name]
        np.testing.assert_array_equal(part[name], values)
    future.remove()
