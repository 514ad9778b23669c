"""The audit's jobs. A recipe such as "small-fit-7" always gives the same job, on any machine."""

import array
import math
import random
import struct
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Size:
    shape: tuple[int, int, int]
    blocks: tuple[int, int, int]
    steps: int
    weight: int  # how often it is drawn
    variants: int  # few where an undisturbed run is dear; repeats also share their inputs


SIZES = {
    "tiny": Size((13, 10, 7), (3, 2, 2), 200, 60, 60),
    "small": Size((32, 24, 16), (3, 3, 2), 500, 28, 6),
    "medium": Size((64, 48, 32), (4, 3, 2), 1500, 9, 2),
    "large": Size((96, 96, 48), (4, 4, 2), 3000, 3, 1),
}

# Edits that make a job file bad input.
FLAWS = {
    "unknown key": ("sigma_t =", "sigma_T ="),
    "unstable": ("dt = 0.025", "dt = 5.0"),
    "negative": ("sigma_t = 0.1", "sigma_t = -0.1"),
    "missing file": ("sigma_l.npy", "absent.npy"),
    "no memory": ("[resources]", "[resources]\nmemory_per_node = 1000"),
}

# Valid input whose numbers overflow, so that the job is taken and then refused.
OVERFLOW = "tiny-overflow-0"


def draw_recipe(chance: random.Random, sizes: list[str]) -> str:
    if chance.random() < 0.04:
        return OVERFLOW
    [size] = chance.choices(sizes, [SIZES[name].weight for name in sizes])
    kind = chance.choice(["forward", "gradient", "gradient", "fit"])
    if (size, kind) == ("large", "fit"):
        kind = "gradient"
    return f"{size}-{kind}-{chance.randrange(SIZES[size].variants)}"


def write_array(path: Path, shape: tuple[int, ...], values: list[float]) -> None:
    header = repr({"descr": "<f8", "fortran_order": False, "shape": shape}).ljust(117) + "\n"
    start = b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode()
    path.write_bytes(start + array.array("d", values).tobytes())


def read_array(path: Path) -> "array.array[float]":
    data = path.read_bytes()
    [header_size] = struct.unpack_from("<H", data, 8)
    return array.array("d", data[10 + header_size :])


def write_inputs(folder: Path, recipe: str, shape: tuple[int, int, int]) -> None:
    chance = random.Random(recipe)
    cells = [(x, y, z) for x in range(shape[0]) for y in range(shape[1]) for z in range(shape[2])]
    write_array(folder / "sigma_l.npy", shape, [0.25 + 0.05 * chance.random() for _ in cells])
    times = [math.sqrt(0.25 * x * x + 0.7 * y * y + 0.7 * z * z) for x, y, z in cells]
    write_array(folder / "lat.npy", shape, times)


def write_job(folder: Path, recipe: str, label: str = "", save_every: int | None = None) -> Path:
    """Writes the job into a new folder. Neither `label` nor `save_every` may change its result."""
    size_name, kind, variant = recipe.split("-")
    size = SIZES[size_name]
    folder.mkdir(parents=True)
    write_inputs(folder, recipe, size.shape)
    path = folder / "job.toml"
    path.write_text(f"""kind = "{"gradient" if recipe == OVERFLOW else kind}"
name = "{label}"
[grid]
shape = {list(size.shape)}
spacing = 0.25
blocks = {list(size.blocks)}
periodic = [false, {"true" if int(variant) % 3 == 1 else "false"}, false]
[time]
dt = 0.025
steps = {size.steps}
[tissue]
sigma_l = "sigma_l.npy"
sigma_t = 0.1
fibres = [0.9, 0.3, 0.1]
[[beat]]
observed = "lat.npy"
[[beat.stimulus]]
center = [0.0, 0.0, 0.0]
radius = 1.5
duration = 2.0
amplitude = {1e300 if recipe == OVERFLOW else 0.5}
[fit]
parameters = ["sigma_l", "sigma_t"]
bounds = {{ sigma_l = [0.02, 0.6], sigma_t = [0.005, 0.35] }}
iterations = 3
[resources]
{"" if save_every is None else f"save_every = {save_every}"}
""")
    return path
