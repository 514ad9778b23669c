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
    sleeps: bool = False  # so long that tiles wake and freeze, and the front never ends


# Each kind of recipe, and the `kind` of its job file.
KINDS = {
    "forward": "forward",
    "gradient": "gradient",
    "traces": "gradient",  # a loss on times and on voltage traces
    "beats": "gradient",  # three beats
    "fit": "fit",
    "fibres": "fit",  # from two beats, the second with traces
    "coarse": "fit",  # on a coarse grid
    "stall": "gradient",  # its front stalls near frozen tiles, so it is run again densely
    "nodal": "gradient",  # with nodal quadrature
    "sites": "fit",  # finds where its beat began
    "bars": "fit",  # with error bars, and held-out points
    "waves": "gradient",  # of a stencil model
    "ecg": "gradient",
    "leads": "fit",  # to an ECG
    "repolarisation": "gradient",
    "durations": "fit",
    "movie": "forward",
    "states": "gradient",  # from an initial state, with a cotangent of the final one
}
# What these kinds add to their beat.
OUTPUTS = {
    "ecg": 'observed_signals = "voltage.npy"',
    "leads": 'observed_signals = "voltage.npy"',
    "repolarisation": 'observed_repolarisation = "apd.npy"',
    "durations": 'observed_apd = "apd.npy"\nsnapshot_times = [3.0, 9.0]',
    "movie": "repolarisation = true\nsnapshot_times = [1.0, 2.5, 7.0, 16.0]\nfinal_state = true",
    "states": 'initial = { h = "gate.npy" }\nfinal_cotangent = { h = "lat.npy" }',
}
PLAIN = ("forward", "gradient", "traces", "beats", "fit", "fibres", "nodal", "sites")
SIGNALS = ("ecg", "leads")
BRIEF_BEAT = "tau_close = 3\ntau_out = 3"  # so that the cells repolarise within the run
DIFFERENTIATED = {"stall": ["sigma_l"], "states": ["sigma_l", "initial_v", "initial_h"]}
STEP = {"stall": 0.005, "waves": 0.2}  # ms, where it is not the usual one

SIZES = {
    "tiny": Size((13, 10, 7), (3, 2, 2), 200, 50, 6, (*PLAIN, "bars")),
    "small": Size((32, 24, 16), (3, 3, 2), 500, 28, 2, PLAIN),
    "medium": Size((64, 48, 32), (4, 3, 2), 1000, 14, 1, PLAIN),
    # Leaves threads idle, on which its beats can run side by side.
    "narrow": Size((64, 48, 32), (2, 1, 1), 1000, 10, 1, ("beats", "fibres")),
    # Spreads over many nodes.
    "large": Size((128, 128, 64), (4, 4, 1), 1600, 8, 1, ("forward", "gradient", "beats")),
    "sheet": Size((48, 32, 1), (3, 2, 1), 1200, 10, 2, ("coarse",)),
    # Its coarse grid has several blocks, and not the job's.
    "patch": Size((112, 100, 1), (3, 3, 1), 2400, 14, 1, ("coarse", "sites", "bars")),
    "pool": Size((48, 40, 24), (3, 2, 2), 300, 10, 2, ("waves",)),
    "plate": Size((18, 12, 4), (3, 2, 1), 1000, 150, 2, tuple(OUTPUTS)),
    "rod": Size((120, 1, 1), (3, 1, 1), 8000, 6, 1, ("stall",)),
    "strip": Size(
        (256, 32, 1), (8, 2, 1), 4000, 20, 1, ("forward", "gradient", "nodal"), sleeps=True
    ),
    "bar": Size(
        (256, 32, 16), (8, 2, 1), 4000, 20, 1, ("gradient", "beats", "coarse"), sleeps=True
    ),
    # Lasts for several of the saves that the driver orders.
    "wall": Size((256, 128, 48), (8, 4, 1), 4000, 14, 1, ("gradient", "coarse"), sleeps=True),
    # Blocks of a million cells, which a node's threads share.
    "slab": Size((256, 128, 64), (2, 1, 1), 3200, 14, 1, ("gradient",), sleeps=True),
}

# Edits that make a job file bad input.
FLAWS = {
    "unknown key": ("sigma_t =", "sigma_T ="),
    "unstable": ("dt = 0.0", "dt = 5.0"),
    "negative": ("sigma_t = 0.1", "sigma_t = -0.1"),
    "missing file": ("sigma_l.npy", "absent.npy"),
    "no memory": ("[resources]", "[resources]\nmemory_per_node = 1000"),
}

# Valid input whose numbers overflow, so that the job is taken and then refused.
OVERFLOW = "tiny-overflow-0"

# What the Python programs differentiate, and the start of their jobs' labels.
CALLERS = {"tiny": "tiny-beats-0", "strip": "strip-gradient-0", "bar": "bar-gradient-0"}
CALLER = "caller"
# The start of the labels of jobs that their users stop, run again and remove.
PASSING = "passing"
VERIFIED = {"tiny": "tiny-gradient-1", "medium": "medium-nodal-0", "pool": "pool-waves-1"}


def size_of(recipe: str) -> Size:
    return SIZES[recipe.split("-")[0]]


def is_fit(recipe: str) -> bool:
    return KINDS.get(recipe.split("-")[1]) == "fit"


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


def further_inputs(size: Size, chance: random.Random) -> dict[str, bytes]:
    cells = range(math.prod(size.shape))
    return {
        "apd.npy": npy(size.shape, [chance.uniform(14, 16) for _ in cells]),
        "gate.npy": npy(size.shape, [chance.uniform(0.9, 1) for _ in cells]),
    }


@functools.cache
def inputs_of(recipe: str, size: Size) -> dict[str, bytes]:
    chance = random.Random(recipe)
    cells = list(itertools.product(*map(range, size.shape)))
    times = [math.sqrt(0.25 * x * x + 0.7 * y * y + 0.7 * z * z) for x, y, z in cells]
    if size.sleeps:
        times = [time if time < 80 else math.nan for time in times]
    voltage = [min(step / rise, 0.9) for rise in (60, 150) for step in range(size.steps)]
    sigma = [0.25 + 0.05 * chance.random() for _ in cells]
    if "stall" in recipe:
        sigma = [s if x >= 80 else s / 28 for s, (x, _, _) in zip(sigma, cells, strict=True)]
    return {
        "sigma_l.npy": npy(size.shape, sigma),
        "lat.npy": npy(size.shape, times),
        "voltage.npy": npy((2, size.steps), voltage),
    } | (further_inputs(size, chance) if recipe.split("-")[1] in OUTPUTS else {})


def beat(recipe: str, x: float, y: float, traced: bool = False, amplitude: float = 0.5) -> str:
    """One that is paced at (x, y, 0)."""
    outputs = OUTPUTS.get(recipe.split("-")[1], "")
    traces = 'receivers = [[1.1, 0.6, 0.3], [2.1, 1.2, 0.8]]\nobserved_traces = "voltage.npy"'
    return f"""[[beat]]
observed = "lat.npy"
{traces if traced else outputs}
[[beat.stimulus]]
center = [{x}, {y}, 0.0]
radius = 1.5
duration = 2.0
amplitude = {1e300 if recipe == OVERFLOW else amplitude}
"""


def beats_of(recipe: str, kind: str, size: Size) -> str:
    x, y, _ = (0.25 * (cells - 1) for cells in size.shape)
    if kind == "beats":
        return beat(recipe, 0, 0) + beat(recipe, x, 0) + beat(recipe, x / 2, y / 2)
    if kind == "fibres":
        return beat(recipe, 0, y) + beat(recipe, 0, 0, traced=True)
    if kind == "sites":
        return '[[beat]]\nobserved = "lat.npy"'
    if kind == "stall":
        return beat(recipe, -1, 0, amplitude=36)
    return beat(recipe, 0, 0, traced=kind == "traces")


def equation_of(recipe: str, kind: str, size: Size) -> str:
    """The tables of the model and the beats."""
    if kind == "waves":
        return """[model]
name = "acoustic"
speed = "sigma_l.npy"
[[beat]]
receivers = [[3.1, 2.6, 1.3], [7.1, 6.2, 3.8]]
observed = "voltage.npy"
[[beat.stimulus]]
center = [4.6, 4.1, 2.9]
radius = 0.3
frequency = 0.15
amplitude = 1.0"""
    electrodes = "[signals]\npositions = [[-2.0, 1.0, 3.0], [4.0, 6.5, 2.5]]"
    return f"""[model]
name = "{"ten-tusscher" if kind == "stall" else "mitchell-schaeffer"}"
{BRIEF_BEAT if kind in OUTPUTS else ""}
{electrodes if kind in SIGNALS else ""}
[tissue]
sigma_l = "sigma_l.npy"
sigma_t = 0.1
fibres = {[1, 0, 0] if kind == "stall" else [0.9, 0.3, 0.1]}
{beats_of(recipe, kind, size)}"""


def write_job(
    folder: Path, recipe: str, label: str = "", save_every: int | None = None, dense: bool = False
) -> Path:
    """Writes the job into a new folder. Neither `label` nor `save_every` may change its result."""
    _, kind, variant = recipe.split("-")
    size = size_of(recipe)
    folder.mkdir(parents=True)
    for name, data in inputs_of(recipe, size).items():
        (folder / name).write_bytes(data)
    path = folder / "job.toml"
    stalls = kind == "stall"
    periodic = int(variant) % 3 == 1 and kind not in ("coarse", *SIGNALS)
    path.write_text(f"""kind = "{"gradient" if recipe == OVERFLOW else KINDS[kind]}"
name = "{label}"
accept = ["all"]
{f"differentiate = {DIFFERENTIATED[kind]}" if kind in DIFFERENTIATED else ""}
[grid]
shape = {list(size.shape)}
spacing = {0.05 if stalls else 0.25}
blocks = {list(size.blocks)}
periodic = [false, {str(periodic).lower()}, false]
{'quadrature = "nodal"' if kind == "nodal" else ""}
[time]
dt = {STEP.get(kind, 0.025)}
steps = {size.steps}
{"trace_interval = 0.025" if kind in SIGNALS else ""}
dense = {str(dense).lower()}
{equation_of(recipe, kind, size)}
[fit]
parameters = ["{"fibres" if kind == "fibres" else "sigma_l"}", "sigma_t"]
bounds = {{ {"" if kind == "fibres" else "sigma_l = [0.02, 0.6], "}sigma_t = [0.005, 0.25] }}
iterations = 3
{"coarse = 2" if kind == "coarse" else ""}
{"error_bars = 4" if kind == "bars" else ""}
{"held_out = 0.2" if kind == "bars" else ""}
[resources]
{"" if save_every is None else f"save_every = {save_every}"}
""")
    return path
