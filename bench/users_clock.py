"""Gradients from Python, each with a new field, by the client's clock with all transfers.

    python3 bench/users_clock.py CLUSTER_FILE [--shape 512 512 256] [--blocks 4 4 4] [--way run]

The job is like the Larchmont run, but its six fields are arrays in this program. Each gradient
has a new sigma_l. With `--way function` it is a call of `value_and_grad`, and with `--way run` a
call of `cluster.run`, which also fetches the map and the gradient of sigma_t. Making the arrays is
not timed. Give each run on one cluster its own `--seed`, or the cluster has its inputs already.
It works with the package of 0.3.0 too.
"""

import argparse
import json
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

import adhex
import numpy as np
from numpy.typing import NDArray

T = TypeVar("T")
Array = NDArray[np.float64]
SPACING, STEP = 0.125, 0.025
RECORDED_FRONT = (0.38, 0.33, 0.23)
CELLS_FOR_A_SITE = 21_000_000


def axes(shape: list[int]) -> list[Array]:
    return list(np.meshgrid(*(SPACING * np.arange(n) for n in shape), indexing="ij", sparse=True))


def pattern(shape: list[int], rng: np.random.Generator) -> Array:
    """Smooth, and between 0 and 1."""
    x, y, z = (np.sin(2 * np.pi * (at / rng.uniform(14, 19) + rng.random())) for at in axes(shape))
    return np.asarray((1 + x * y * z) / 2)


def conductivity(shape: list[int], rng: np.random.Generator) -> Array:
    return 0.35 * (1 - 0.2 * pattern(shape, rng))


def make_keys(options: argparse.Namespace, rng: np.random.Generator) -> dict[str, Any]:
    shape = options.shape
    # They differ from block to block, as a heart's do. Equal blocks would be sent only once.
    angle = np.linspace(-1, 1, shape[2]) + 0.1 * pattern(shape, rng)
    count = max(int(np.prod(shape)) // CELLS_FOR_A_SITE, 1)
    sites = (0.3 + np.outer(range(count), [0.819, 0.671, 0.55])) % 1 * SPACING * np.array(shape)
    times = np.full(shape, 100.0)
    for site in sites:
        parts = zip(axes(shape), site, RECORDED_FRONT, strict=True)
        travel = np.sqrt(sum(((at - centre) / speed) ** 2 for at, centre, speed in parts))
        np.minimum(times, np.maximum(travel - 3, 1), out=times)
    stimuli = [
        {"center": site.tolist(), "radius": 1.5, "duration": 2, "amplitude": 0.5} for site in sites
    ]
    return {
        "kind": "gradient",
        "accept": "all",
        "grid": {"shape": shape, "spacing": SPACING, "blocks": options.blocks},
        "time": {"dt": STEP, "steps": options.steps},
        "tissue": {
            "sigma_l": conductivity(shape, rng),
            "sigma_t": 0.23 * conductivity(shape, rng),
            "fibres": np.stack([np.cos(angle), np.sin(angle), np.zeros(shape)], axis=-1),
        },
        "beat": [{"stimulus": stimuli, "observed": times}],
    }


def timed(name: str, call: Callable[[], T], clock: list[float]) -> T:
    began, used = time.monotonic(), time.process_time()
    value = call()
    clock.append(time.monotonic() - began)
    print(f"{name}: {clock[-1]:.2f} s, {time.process_time() - used:.2f} processor s", flush=True)
    return value


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("--shape", type=int, nargs=3, default=[512, 512, 256])
    parser.add_argument("--blocks", type=int, nargs=3, default=[4, 4, 4])
    parser.add_argument("--steps", type=int, default=4000)
    parser.add_argument("--gradients", type=int, default=5)
    parser.add_argument("--way", choices=["function", "run"], default="function")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    rng = np.random.default_rng(options.seed)
    keys = make_keys(options, rng)
    cluster = adhex.Cluster(options.cluster)

    def set_up() -> Callable[[Array], tuple[float, Array]]:
        job = adhex.Job(keys)
        if options.way == "function":
            return adhex.value_and_grad(job, ["sigma_l"], cluster)

        def run(field: Array) -> tuple[float, Array]:
            result = cluster.run(job.replace(tissue={"sigma_l": field}))
            return result.loss, result.gradient("sigma_l")

        return run

    clock: list[float] = []
    evaluate = timed("setting up", set_up, clock)
    keys.clear()
    answers = []
    for number in range(options.gradients):
        field = conductivity(options.shape, rng)
        loss, gradient = timed(f"gradient {number + 1}", partial(evaluate, field), clock)
        answers.append(f"{loss:.10g} {np.linalg.norm(gradient):.10g}")
    print(json.dumps({"seconds": round(sum(clock), 2), "losses_and_norms": answers}))


if __name__ == "__main__":
    main()
