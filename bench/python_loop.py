"""Times a researcher's loop: a gradient by value_and_grad, by JAX, and under vmap."""

import argparse
import resource
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import adhex
import adhex.jax
import jax
import jax.numpy as jnp
import nibabel
import numpy as np

SPACING = 0.25


def slab(shape: tuple[int, ...], steps: int, beats: int, folder: Path | None) -> adhex.Job:
    """Paced along one edge. With `folder`, it has a mask and coarser fibres in compressed files."""
    x, y, _ = np.indices(shape)
    sites = [[SPACING * shape[0] * (beat + 0.5) / beats, 1, 1] for beat in range(beats)]
    pace = {"radius": 1.5, "duration": 2, "amplitude": 0.5}
    keys: dict[str, Any] = {
        "kind": "gradient",
        "accept": "unreached-tissue",
        "grid": {"shape": shape, "spacing": SPACING, "origin": [0, 0, 0]},
        "time": {"dt": 0.05, "steps": steps},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"observed": 10.0, "stimulus": [pace | {"center": site}]} for site in sites],
    }
    if folder is not None:
        hollow = np.hypot(x / shape[0] - 0.5, y / shape[1] - 0.5) > 0.45
        angle = np.random.default_rng(0).normal(0, 0.2, hollow[::2, ::2, ::2].shape)
        fibres = np.stack([np.cos(angle), np.sin(angle), 0 * angle], axis=-1)
        keys["grid"]["mask"] = save_image(folder / "mask.nii.gz", hollow.astype("u1"), SPACING)
        keys["tissue"]["fibres"] = save_image(folder / "fibres.nii.gz", fibres, 2 * SPACING)
    return adhex.Job(keys)


def save_image(file: Path, values: Any, spacing: float) -> Path:
    affine = np.diag([spacing] * 3 + [1])
    nibabel.save(nibabel.Nifti1Image(values, affine), file)  # type: ignore[no-untyped-call]
    return file


def ways(job: adhex.Job, cluster: adhex.Cluster, batch: int) -> dict[str, Callable[[Any], Any]]:
    objective = adhex.value_and_grad(job, ["sigma_l"], cluster)
    maps = adhex.jax.activation_maps(job, ["sigma_l"], cluster)
    gradient = jax.value_and_grad(lambda field: jnp.square(maps(field) - 10).mean())
    alone, batched = jax.jit(gradient), jax.jit(jax.vmap(gradient))
    scales = np.linspace(0.9, 1, batch).reshape(-1, 1, 1, 1)
    return {
        "value_and_grad": objective,
        "jax": lambda field: jax.block_until_ready(alone(field)),
        "vmap": lambda field: jax.block_until_ready(batched(scales * field)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", type=int, nargs=3, default=[64, 48, 32])
    parser.add_argument("--steps", type=int, default=800)
    parser.add_argument("--beats", type=int, default=1)
    parser.add_argument("--batch", type=int, default=4, help="fields under vmap")
    # It gains nothing, and is off to time the loop alone. Turn it on to time a job that reads
    # files. See journal/python-loops.md.
    parser.add_argument("--files", action="store_true", help="a mask and fibres from files")
    parser.add_argument("--ways", nargs="+", default=["value_and_grad", "jax", "vmap"])
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    jax.config.update("jax_enable_x64", True)
    random = np.random.default_rng(0)
    with (
        tempfile.TemporaryDirectory() as folder,
        adhex.Cluster(nodes=options.nodes, threads=options.threads) as cluster,
    ):
        files = Path(folder) if options.files else None
        job = slab(tuple(options.shape), options.steps, options.beats, files)
        calls = ways(job, cluster, options.batch)
        times: dict[str, list[tuple[float, float]]] = {name: [] for name in options.ways}
        for _ in range(options.repeats + 1):
            field = random.uniform(0.25, 0.3, options.shape)
            for name, seen in times.items():
                start = time.perf_counter(), time.process_time()
                calls[name](field)
                seen.append((time.perf_counter() - start[0], time.process_time() - start[1]))
    for name, (_, *seen) in times.items():
        wall, own = zip(*seen, strict=True)
        print(
            f"{name:15} {statistics.median(wall):.3f} s ({min(wall):.3f} to {max(wall):.3f}), "
            f"{statistics.median(own):.3f} processor seconds in the client"
        )
    nodes = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"the nodes took {nodes.ru_utime + nodes.ru_stime:.1f} processor seconds in all")


if __name__ == "__main__":
    main()
