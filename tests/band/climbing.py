"""A search for small jobs whose sleeping run is far from their dense run.

A job is made from genes between 0 and 1. Each climb begins with random ones, changes a few at a
time, and keeps each change that raises the error.
"""

import re
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import adhex
import numpy as np
from harness import PROGRAM
from random_hearts import CELLS
from test_sleeping import dense, error


class Genes:
    """Each is drawn when it is first asked for, by its name."""

    def __init__(self, random, values=()):
        self.random = random
        self.values = defaultdict(random.random, values)

    def changed(self):
        other = Genes(self.random, self.values)
        for name in self.random.choice(list(self.values), self.random.integers(1, 5)):
            step = self.random.normal(0, self.random.choice([0.03, 0.3]))
            other.values[name] = 1 - abs(1 - (self.values[name] + step) % 2)
        return other

    def between(self, name, low, high):
        return low + (high - low) * self.values[name]

    def scale(self, name, low, high):
        return low * (high / low) ** self.values[name]

    def pick(self, name, *choices):
        return choices[min(int(self.values[name] * len(choices)), len(choices) - 1)]


def model_of(genes):
    """Its keys, the ms of its upstroke, and its speed at a diffusivity of 1."""
    name = genes.pick("model", *4 * ["mitchell-schaeffer"], "aliev-panfilov")
    cell = CELLS[name]
    keys = {key: genes.between(key, *ends) for key, ends in cell.ranges.items()}
    keys = genes.pick("own cells", {}, keys)
    upstroke = keys.get("tau_in", 0.3) if name == "mitchell-schaeffer" else 1.5
    return keys | {"name": name}, upstroke, 0.52 / upstroke**0.5


def tissue_of(genes, shape, along, across):
    """The fibres may turn or bend in a stretch of the way, which may be a scar or a neck too."""
    x, y, _ = np.indices(shape)
    first = genes.between("first", 0.2, 0.8) * shape[0]
    stretch = (x >= first) & (x < first + genes.scale("stretch", 1, 40))
    angles = [
        genes.pick(f"lie {part}", 0, 90, 90, genes.between(f"angle {part}", 0, 180))
        for part in ("outside", "inside")
    ]
    bend = genes.scale("bend", 0.3, 8) * (x + genes.between("skew", -1, 1) * y)
    angle = genes.pick("fibres", angles[0], np.where(stretch, *angles[::-1]), angles[0] + bend)
    angle = np.radians(angle)
    fibres = np.stack([np.cos(angle), np.sin(angle), 0 * angle], -1).round(15)
    spot = stretch & (y >= genes.pick("reach", 0, 0, genes.between("side", 0, shape[1] - 1)))
    fault = genes.pick("fault", None, None, "scar", "neck")
    scale = np.where(spot, genes.scale("scar", 0.01, 1), 1) if fault == "scar" else 1
    tissue = {"sigma_l": along * scale, "sigma_t": across * scale, "fibres": fibres}
    has_neck = fault == "neck" and shape[1] > 2
    return tissue, {"mask": ~stretch | (y < genes.between("neck", 2, 5))} if has_neck else {}


def longest_step(job):
    """Each refusal names a lower limit."""
    dt = 50
    while True:
        try:
            adhex.Job(job | {"time": {"dt": dt, "steps": 100}}).check()
        except adhex.Error as refusal:
            limit = re.search(r"unstable.*?at most (\d[\d.e-]*) ms", str(refusal))
            if limit and float(limit[1]) < dt:
                dt = float(limit[1])
                continue
        return dt


def forward_job(genes):
    model, upstroke, speed = model_of(genes)
    along = genes.scale("sigma_l", 0.1, 0.6)
    across = along / genes.scale("ratio", 1, 30)
    length = (across / 1.4 * upstroke) ** 0.5
    spacing = length * genes.between("width", 0.8, 3.3)
    sides = genes.pick("sides", (1, 1), (16, 1), (16, 1), (24, 1), (11, 3))
    shape = (int(genes.between("length", 40, 120)), *sides)
    tissue, mask = tissue_of(genes, shape, along, across)
    pulse = {"duration": 7 * upstroke, "amplitude": 0.16 / upstroke}
    radius = max(3 * spacing, 4 * (along / 1.4 * upstroke) ** 0.5)
    ball = {"center": [0, spacing * genes.between("site", 0, sides[0] - 1), 0], "radius": radius}
    plane = {"lo": [0, 0, 0], "hi": [radius, 999, 999]}
    quadrature = genes.pick("quadrature", "gauss", "gauss", "gauss", "nodal")
    job = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": spacing, "quadrature": quadrature} | mask,
        "model": model,
        "tissue": tissue,
        "beat": [{"stimulus": [pulse | genes.pick("pace", ball, plane, ball | {"pinned": False})]}],
    }
    dt = longest_step(job) * genes.pick("step", 0.9, 1 - genes.scale("room", 0.001, 0.7))
    crossing = shape[0] * spacing / (speed * (across / 1.4) ** 0.5)
    steps = min(int(genes.between("duration", 0.5, 1.3) * crossing / dt), 6000)
    tolerance = genes.pick("loose", 1e-12, 1e-12, 1e-12, genes.scale("tolerance", 1.001e-12, 1e-5))
    return job | {"time": {"dt": dt, "steps": steps, "tolerance": tolerance}}


def signals_of(genes, job, random):
    """A cotangent of one electrode's signal, in a part of the run."""
    every = 10
    count = job["time"]["steps"] // every
    shape, spacing = np.array(job["grid"]["shape"]), job["grid"]["spacing"]
    position = spacing * (shape * [genes.between("electrode", 0, 1), 0.5, 1] + [0, 0, 4])
    weights = np.arange(count) >= genes.between("from", 0, 0.9) * count
    weights = weights * genes.pick("signs", np.ones(count), random.normal(size=count))
    stimulus = job["beat"][0]["stimulus"][0]
    strength = genes.pick("captures", 1, 1, genes.scale("strength", 0.1, 1))
    stimulus = stimulus | {"amplitude": strength * stimulus["amplitude"]}
    return {
        "time": job["time"] | {"steps": every * count, "trace_interval": every * job["time"]["dt"]},
        "signals": {"positions": [position.tolist()]},
        "beat": [{"stimulus": [stimulus], "signal_cotangent": weights[None]}],
    }


def score_of(genes, times, slept, random):
    """The loss may look at the one cell whose time is furthest off in the sleeping run."""
    miss = np.nan_to_num(abs(slept - times) + 1e-20 * times)
    worst = miss == miss.max()
    share = times / np.nanmax(times)
    late = genes.between("late", -0.3, 0.3) * times * (1 - share * genes.pick("swing", 0, 1.1, 2))
    recorded = times + genes.pick("residual", late, late, 0.3 * random.normal(size=times.shape))
    few = worst | (random.random(times.shape) < 12 / times.size)
    return genes.pick(
        "score",
        {"cotangent": 1.0 * worst},
        {"observed": recorded, "offset": 0},
        {"observed": np.where(few, recorded, np.nan), "offset": 0},
    )


def arrays_of(result):
    found = dict(result.arrays)
    fibres = [found.pop(name) for name in sorted(found) if "fibre" in name]
    return found | ({"grad_fibres": np.stack(fibres)} if fibres else {})


@dataclass
class Trial:
    job: dict
    share: float  # Of the bound: the worst array's error.
    array: str
    has_other_times: bool
    result: adhex.Result

    def height(self):
        return self.share * (10 if self.has_other_times else 1)

    def claims_equal_bits_falsely(self):
        """Only `verify` tells of that claim, and only the least tolerance aims at it."""
        if not self.has_other_times or self.job["time"]["tolerance"] > 1e-12:
            return False
        with tempfile.TemporaryDirectory() as folder:
            self.result.save(f"{folder}/out")
            words = [PROGRAM, "verify", f"{folder}/out/job.json", "--nodes", "1", "--threads", "1"]
            ended = subprocess.run(words, capture_output=True, text=True, check=False)
        assert "dense run" in ended.stdout, ended.stderr
        return "bit for bit" in ended.stdout


def compared(job, slept, right):
    found, wanted = arrays_of(slept), arrays_of(right)
    residual = (2 * right.loss) ** 0.5 if "observed" in job["beat"][0] else 1
    bounds = {name: max(1, 0.1 / residual) if "grad" in name else 1 for name in wanted}
    share, array = max((error(found[n], wanted[n]) / bounds[n], n) for n in wanted)
    other = error(found["activation_0"], wanted["activation_0"]) > 0
    return Trial(job, share / job["time"]["tolerance"], array, other, slept)


def tried(cluster, genes):
    """The forward job's trial and the gradient's, or none if the genes make no sound job."""
    random = np.random.default_rng(int(1e6 * genes.values["noise"]))
    job = forward_job(genes)
    trials = []
    try:
        if genes.pick("output", *6 * ["times"], "signals") == "signals":
            job |= signals_of(genes, job, random)
        else:
            slept, right = cluster.run(adhex.Job(job)), cluster.run(adhex.Job(dense(job)))
            times = right.activation(0)
            if np.isnan(times).mean() > 0.8:
                return []
            trials.append(compared(job, slept, right))
            score = score_of(genes, times, slept.activation(0), random)
            job = job | {"beat": [job["beat"][0] | score]}
        both = ["sigma_l", "sigma_t"]
        arrays = genes.pick("arrays", both, both, both[:1], both[1:], ["fibres"], ["chi"])
        job = job | {"kind": "gradient", "differentiate": arrays}
        slept = cluster.run(adhex.Job(job))
        right = slept if slept.info["reruns"] else cluster.run(adhex.Job(dense(job)))
    except adhex.Error:
        return trials
    return [*trials, compared(job, slept, right)]


def climb(cluster: adhex.Cluster, seed: int, tries: int) -> Iterator[Trial]:
    """Every job that it compares."""
    random = np.random.default_rng([seed, 3])
    best, height = None, 0
    for _ in range(tries):
        genes = best.changed() if best else Genes(random)
        trials = tried(cluster, genes)
        yield from trials
        if (found := max((trial.height() for trial in trials), default=0)) > height:
            best, height = genes, found
