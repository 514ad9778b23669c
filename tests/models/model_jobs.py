"""A small job for any model, whose recording comes from a forward run of another medium."""

import json
from pathlib import Path
from typing import Any

import numpy as np
from harness import adhex

Job = dict[str, Any]

# A voltage in mV needs a stronger stimulus than one from 0 to 1.
AMPLITUDES = {"ten-tusscher": 50.0}


def save(folder: Path, name: str, array: Any) -> str:
    np.save(folder / f"{name}.npy", array)
    return f"{name}.npy"


def write(folder: Path, name: str, job: Job) -> Path:
    (folder / f"{name}.json").write_text(json.dumps(job))
    return folder / f"{name}.json"


def cardiac_job(model: Any, shape: tuple[int, ...], sigma_l: str) -> Job:
    amplitude = AMPLITUDES.get(model["name"], 0.5)
    stimulus = {"lo": [0, 0, 0], "hi": [1.5, 1e3, 1.5], "duration": 2.0, "amplitude": amplitude}
    return {
        "time": {"dt": 0.02, "steps": 403},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.1, "fibres": [0.9, 0.3, 0.1]},
        "differentiate": ["sigma_l", "sigma_t", model["parameters"][-1]["name"]],
        "beat": [{"stimulus": [stimulus]}],
    }


def awkward_receivers(shape: tuple[int, ...]) -> list[list[float]]:
    """For gradient_job's blocks: in the elements that span a face, an edge and an eight-block
    corner, on that corner's own cell, in the periodic seam, at a wall and beside the hole."""
    y, z = shape[1] // 2, shape[2] // 2
    cells = [(7.3, 1.2, 0), (7.6, y - 0.3, 0), (7.5, y - 0.5, max(z - 0.5, 0)), (8, y, z)]
    cells += [(2.4, shape[1] - 0.4, 0.3 * z), (0, 2, shape[2] - 1), (8, 3.5, 0.6 * z)]
    return [[0.25 * place for place in cell] for cell in cells]


def add_receivers(job: Job, shape: tuple[int, ...]) -> None:
    """Gives a cardiac job's beat traces beside its times, and adds a beat of traces alone."""
    (beat,) = job["beat"]
    beat |= {"receivers": awkward_receivers(shape)}
    job["beat"].append(beat | {"stimulus": [beat["stimulus"][0] | {"start": 0.5}]})


def stencil_job(model: Any, shape: tuple[int, ...], field: str) -> Job:
    """Two beats. The receivers lie between blocks, in the periodic seam and at a wall."""
    first, *_ = names = [parameter["name"] for parameter in model["parameters"]]
    z = 0.25 * (shape[2] - 1)
    receivers = [[1.9, 1.8, 0.45 * z], [0.6, 0.25 * shape[1] - 0.1, 0.3 * z], [3.0, 0.3, z]]
    source = {"radius": 0.4, "frequency": 1500.0, "amplitude": 1.0}
    return {
        "time": {"dt": 4e-5, "steps": 201, "round_steps": 2},
        "tissue": {first: field, names[-1]: 100.0},
        "differentiate": names,
        "beat": [
            {"receivers": receivers, "stimulus": [source | {"center": [x, 0.2, 0.5 * z]}]}
            for x in (1.7, 4.0)
        ],
    }


def gradient_job(folder: Path, model: Any, shape: tuple[int, ...] = (24, 12, 7)) -> Job:
    """On several blocks, with a periodic axis, a hole in the mask and a random field."""
    folder.mkdir(parents=True, exist_ok=True)
    random = np.random.default_rng(1)
    traced = model["readout"] == "traces"
    typical = model["parameters"][0]["default"] if traced else 0.3
    mask = np.ones(shape, bool)
    mask[9:11, 3:6, :4] = False
    field = save(folder, "field", typical * random.uniform(0.8, 1, shape))
    job = (stencil_job if traced else cardiac_job)(model, shape, field)
    if model.get("receivers"):
        add_receivers(job, shape)
    job["model"] = {"name": model["name"]}
    job["grid"] = {
        "shape": shape,
        "spacing": 0.25,
        "blocks": [3, 2, min(shape[2], 2)],
        "periodic": [False, True, False],
        "mask": save(folder, "mask", mask),
    }
    adhex("run", write(folder, "truth", job | {"kind": "forward"}), "--out", folder / "truth")
    for number, beat in enumerate(job["beat"]):
        beat["observed"] = f"truth/{model['readout']}_{number}.npy"
        if model.get("receivers"):
            beat |= {"observed_traces": f"truth/traces_{number}.npy", "trace_weight": 30.0}
    if model.get("receivers"):
        del job["beat"][1]["observed"]
    save(folder, "field", typical * random.uniform(0.7, 0.9, shape))
    return job | {"kind": "gradient"}


def assert_matches_reference(folder: Path, job: Job) -> None:
    """The readouts have the reference's bits, and the gradients agree with it to 1e-12."""
    file = write(folder, "job", job)
    adhex("run", file, "--nodes", 2, "--threads", 1, "--out", folder / "blocks")
    adhex("run", file, "--reference", "--out", folder / "reference")
    arrays = sorted((folder / "reference").glob("*.npy"))
    readouts = sum(1 + bool({"observed_traces", "trace_cotangent"} & set(b)) for b in job["beat"])
    assert len(arrays) == readouts + len(job["differentiate"])
    for path in arrays:
        expected, found = np.load(path), np.load(folder / "blocks" / path.name)
        assert np.nanmax(np.abs(expected)) > 0, path.name
        if path.name.startswith("grad_"):
            assert np.abs(found - expected).max() <= 1e-12 * np.abs(expected).max(), path.name
        else:
            np.testing.assert_array_equal(found, expected)
