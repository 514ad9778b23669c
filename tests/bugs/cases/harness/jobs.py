"""Jobs by name. A recipe such as "deep-7" always gives the same job, whose inputs are drawn
from the number."""

import itertools
import json
import threading
from pathlib import Path

import numpy as np

H = 0.25  # mm


def ball(at, **more):
    return {
        "center": [float(x) for x in at],
        "radius": 1.5,
        "duration": 2.0,
        "amplitude": 0.5,
        **more,
    }


def heart(
    rng, kind, shape, blocks, steps, dt=0.03, beats=1, speeds=(0.52, 0.3), horizon=None, noise=0.2
):
    """Beats from different corners, recorded as if through tissue with a slow patch. Arrays
    stand for their files."""
    far, place = H * (np.array(shape) - 1), H * np.moveaxis(np.indices(shape), 0, -1)
    patch = np.exp(
        -np.sum((place - far * rng.uniform(0.35, 0.65, 3)) ** 2, -1) / (0.15 * far.max()) ** 2
    )
    job = {
        "kind": kind,
        "grid": {"shape": list(shape), "spacing": H, "blocks": list(blocks)},
        "time": {"dt": dt, "steps": steps},
        "tissue": {
            "sigma_l": rng.uniform(0.24, 0.3, shape),
            "sigma_t": 0.1,
            "fibres": [0.9, 0.3, 0.1 * (shape[2] > 1)],
        },
        "beat": [],
    }
    for corner in [(0, 0, 0), (1, 1, 0), (1, 0, 1), (0, 1, 1)][:beats]:
        times = (
            np.sqrt(np.sum(((place - far * corner) / [speeds[0], speeds[1], speeds[1]]) ** 2, -1))
            + 2 * patch
            + rng.normal(0, noise, shape)
        )
        job["beat"].append(
            {
                "observed": np.where(times < (horizon or 0.8 * dt * steps), times, np.nan),
                "stimulus": [ball(far * corner)],
            }
        )
    return job


def fit(job, parameters=("sigma_l", "sigma_t"), **keys):
    bounds = {"sigma_l": [0.05, 0.45], "sigma_t": [0.02, 0.2], "scale": [0.3, 1.4]}
    job["fit"] = {
        "parameters": list(parameters),
        "bounds": {p: bounds[p] for p in parameters if p in bounds},
        "iterations": 4,
        **keys,
    }
    return job


def edit(job, table, **keys):
    job.setdefault(table, {}).update(keys)
    return job


RECIPES = {}


def recipe(function):
    RECIPES[function.__name__] = function
    return function


# Quick jobs. Each `fresh` one has inputs that no disk has seen, in eight equal blocks that share a
# corner.
@recipe
def fresh(rng):
    return heart(rng, "gradient", (12, 10, 8), (2, 2, 2), 160)


@recipe
def deep(rng):
    return edit(heart(rng, "gradient", (60, 56, 42), (3, 3, 3), 1600), "time", dense=True)


@recipe
def trio(rng):
    return heart(
        rng, "gradient", (48, 44, 32), (1, 1, 1), 1400, beats=3
    )  # its beats run side by side


@recipe
def trust(rng):
    return fit(
        heart(rng, "fit", (64, 52, 24), (2, 1, 1), 900, dt=0.06, beats=2, noise=0.3),
        coarse=2,
        iterations=4,
    )


_making = threading.Lock()


def write(root, name, label="calm", **tables):
    """The job's file. `label` and the table `resources` must not change its result."""
    kind, number = name.split("-")
    folder = Path(root) / name

    count = itertools.count()

    def named(value):
        if isinstance(value, dict):
            return {k: named(v) for k, v in value.items() if v is not None}
        if isinstance(value, list):
            return [named(v) for v in value]
        if not isinstance(value, np.ndarray):
            return value
        np.save(folder / (file := f"a{next(count)}.npy"), value)
        return file

    with _making:
        if not folder.exists():
            folder.mkdir(parents=True)
            (folder / "keys").write_text(
                json.dumps(named(RECIPES[kind](np.random.default_rng([int(number), len(kind)]))))
            )
    job = {**json.loads((folder / "keys").read_text()), "name": label, "accept": ["all"]}
    for table, keys in tables.items():
        job[table] = {**job.get(table, {}), **keys} if isinstance(keys, dict) else keys
    (path := folder / f"{label}.json").write_text(json.dumps(job))
    return path
