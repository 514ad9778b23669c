"""The audit's jobs. A recipe such as "small-fit-7" always gives the same job, on any machine."""

import array
import functools
import itertools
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
    variants: int  # few, since each needs an undisturbed run; repeats also share their inputs
    kinds: tuple[str, ...]


# Each kind of recipe, and the `kind` of its job file.
KINDS = {
    "forward": "forward",
    "gradient": "gradient",
    "traces": "gradient",  # a loss on times and on voltage traces
    "beats": "gradient",  # three beats
    "fit": "fit",
    "fibres": "fit",  # from two beats, the second with traces
}

SIZES = {
    "tiny": Size((13, 10, 7), (3, 2, 2), 200, 50, 6, tuple(KINDS)),
    "small": Size((32, 24, 16), (3, 3, 2), 500, 28, 2, tuple(KINDS)),
    "medium": Size((64, 48, 32), (4, 3, 2), 1000, 14, 1, tuple(KINDS)),
    # Leaves threads idle, on which its beats can run side by side.
    "narrow": Size((64, 48, 32), (2, 1, 1), 1000, 10, 1, ("beats", "fibres")),
    # Spreads over many nodes.
    "large": Size((128, 128, 64), (4, 4, 1), 1600, 8, 1, ("forward", "gradient", "beats")),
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
    kind = chance.choice(SIZES[size].kinds)
    return f"{size}-{kind}-{chance.randrange(SIZES[size].variants)}"


def npy(shape: tuple[int, ...], values: list[float]) -> bytes:
    header = repr({"descr": "<f8", "fortran_order": False, "shape": shape}).ljust(117) + "\n"
    start = b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode()
    return start + array.array("d", values).tobytes()


def read_array(path: Path) -> "array.array[float]":
    data = path.read_bytes()
    [header_size] = struct.unpack_from("<H", data, 8)
    return array.array("d", data[10 + header_size :])


@functools.cache
def inputs_of(recipe: str, size: Size) -> dict[str, bytes]:
    chance = random.Random(recipe)
    cells = list(itertools.product(*map(range, size.shape)))
    times = [math.sqrt(0.25 * x * x + 0.7 * y * y + 0.7 * z * z) for x, y, z in cells]
    voltage = [min(step / rise, 0.9) for rise in (60, 150) for step in range(size.steps)]
    return {
        "sigma_l.npy": npy(size.shape, [0.25 + 0.05 * chance.random() for _ in cells]),
        "lat.npy": npy(size.shape, times),
        "voltage.npy": npy((2, size.steps), voltage),
    }


def beat(recipe: str, x: float, y: float, traced: bool = False) -> str:
    """One that is paced at (x, y, 0)."""
    traces = 'receivers = [[1.1, 0.6, 0.3], [2.1, 1.2, 0.8]]\nobserved_traces = "voltage.npy"'
    return f"""[[beat]]
observed = "lat.npy"
{traces if traced else ""}
[[beat.stimulus]]
center = [{x}, {y}, 0.0]
radius = 1.5
duration = 2.0
amplitude = {1e300 if recipe == OVERFLOW else 0.5}
"""


def beats_of(recipe: str, kind: str, size: Size) -> str:
    x, y, _ = (0.25 * (cells - 1) for cells in size.shape)
    if kind == "beats":
        return beat(recipe, 0, 0) + beat(recipe, x, 0) + beat(recipe, x / 2, y / 2)
    if kind == "fibres":
        return beat(recipe, 0, y) + beat(recipe, 0, 0, traced=True)
    return beat(recipe, 0, 0, traced=kind == "traces")


def write_job(folder: Path, recipe: str, label: str = "", save_every: int | None = None) -> Path:
    """Writes the job into a new folder. Neither `label` nor `save_every` may change its result."""
    size_name, kind, variant = recipe.split("-")
    size = SIZES[size_name]
    folder.mkdir(parents=True)
    for name, data in inputs_of(recipe, size).items():
        (folder / name).write_bytes(data)
    path = folder / "job.toml"
    path.write_text(f"""kind = "{"gradient" if recipe == OVERFLOW else KINDS[kind]}"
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
{beats_of(recipe, kind, size)}
[fit]
parameters = ["{"fibres" if kind == "fibres" else "sigma_l"}", "sigma_t"]
bounds = {{ {"" if kind == "fibres" else "sigma_l = [0.02, 0.6], "}sigma_t = [0.005, 0.25] }}
iterations = 3
[resources]
{"" if save_every is None else f"save_every = {save_every}"}
""")
    return path
