"""Seeded acoustic gradients whose terms cancel to any degree, by their cotangents or beats."""

from typing import Any

import numpy as np

KINDS = ["wave", "noise", "sum", "ramp", "alternating", "off band", "late", "opposed", "impulse"]


def cotangent_of(kind, random, receivers, steps, turn):
    """`turn` is the source's phase in one step."""
    n = np.arange(steps)
    bell = np.exp(-(((n / steps - random.uniform(0.3, 0.7)) / random.uniform(0.05, 0.5)) ** 2))
    phases = random.uniform(0, 7, (receivers, 1))
    wave = bell * np.sin(turn * n + phases)
    late = np.exp(-(((n / steps - 0.85) / 0.025) ** 2))
    shapes = {
        "noise": random.standard_normal((receivers, steps)),
        "sum": np.ones(steps),
        "ramp": (n / steps) ** 2,
        "alternating": bell * (-1.0) ** n,
        "off band": bell * np.sin(turn * 10 ** random.uniform(-2, 1) * n + phases),
        "late": late * (-1.0) ** n,
        "impulse": 1.0 * (n == random.integers(steps // 2, steps)),
    }
    return shapes.get(kind, 0) + wave * 10 ** random.uniform(-8, -1)


def random_job(seed: int) -> tuple[dict[str, Any], str]:
    random = np.random.default_rng(seed)
    kind = KINDS[seed % len(KINDS)]
    axes = random.choice([1, 1, 2, 3])
    side = {1: random.choice([300, 3000]), 2: 70, 3: 28}[axes]
    shape = [int(random.integers(max(side // 12, 16), side)) if a < axes else 1 for a in range(3)]
    steps = int(min(10 ** random.uniform(2.2, 4.4), 1.5e7 / np.prod(shape)))
    dt = 10 ** random.uniform(-1.2, 0) * 0.7 / 1500 / np.sqrt(axes)
    frequency = 10 ** random.uniform(0.7, 2.4)
    damping = random.choice([0, 1, 1]) * 10 ** random.uniform(-1, 1.7) / (steps * dt)
    receivers = random.uniform(0, 1, (random.choice([1, 2, 20]), 3)) * (np.array(shape) - 1)
    center = random.uniform(0.2, 0.8, 3) * (np.array(shape) - 1)
    source = {"center": center.tolist(), "radius": 0.2, "frequency": frequency, "amplitude": 1}
    if random.random() < 0.25:
        source["duration"] = 1 / source.pop("frequency")  # A push, which has slow parts too.
    cotangent = cotangent_of(kind, random, len(receivers), steps, 2 * np.pi * frequency * dt)
    beats = [{"stimulus": [source], "receivers": receivers, "cotangent": cotangent}]
    if kind == "opposed":
        beats.append(beats[0] | {"cotangent": cotangent * (10 ** random.uniform(-5, 0) - 1)})
    return {
        "kind": "gradient",
        "accept": ["coarse-step", "coarse-grid"],
        "differentiate": ["speed", "damping"],
        "grid": {
            "spacing": 1,
            "periodic": [bool(n > 1 and random.random() < 0.4) for n in shape],
            "blocks": [int(random.integers(1, 3)), 1, 1],
        },
        "time": {"dt": dt, "steps": steps},
        "model": {
            "name": "acoustic",
            "speed": 1500 * random.uniform(random.choice([1, 0.98, 0.7]), 1, shape),
            "damping": min(damping, 0.1 / dt) * random.uniform(0.5, 1, shape),
        },
        "beat": beats,
    }, kind
