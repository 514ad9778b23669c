"""A source's value at each step and cell, as docs/models.md describes it."""

from typing import Any

import numpy as np
from numpy_mesh import Array, Mesh


def step(x: Any) -> Any:
    u = np.clip(x, 0, 1)
    return u * u * (3 - 2 * u)


def ramp(x: Any, width: float) -> Any:
    return np.where(x < width, np.maximum(x, 0) ** 2 / (2 * width), x - width / 2)


def source_values(
    source: dict[str, Any], mesh: Mesh, open_axes: Any, dt: float, steps: int
) -> Array:
    """`source` is as in result.json."""
    centre, x = np.array(source["center"]), mesh.position
    edge = mesh.h[np.array(mesh.shape) > 1].max()
    radius = max(source["radius"], edge)
    below, above = x.min(0) - centre, centre - x.max(0)
    beyond = ramp(np.maximum(below, above), edge) * open_axes
    depth = np.where(below > 0, x - x.min(0), x.max(0) - x) + edge / 2
    distance, ray = np.linalg.norm(beyond), np.linalg.norm(x - centre, axis=1)
    inside = ray / (1 + np.linalg.norm(beyond / depth, axis=1))
    outside = step(distance / radius)
    reach = radius - 0.7 * outside * (radius - edge)
    weight = (1 + 0.7 * outside) * step(0.5 + (reach - inside) / (2 * edge))
    delay = (ray - (1 - outside) * inside - distance) / (source["speed"] or 1)
    onset = source["start"] + np.maximum(delay, 0)

    duration = source["duration"]
    rise = min(max(duration / 8, 2 * dt), duration / 2)
    time = dt * np.arange(1, steps + 1)[:, None] - onset
    from_end = np.maximum(np.minimum(time, duration - time), 0)
    risen = np.minimum(from_end / rise, 1)
    part = from_end * risen * (2 - risen)
    charge = np.where(time <= duration / 2, part, duration - part)
    return np.asarray(
        source["amplitude"] * weight * mesh.live * np.diff(charge, axis=0, prepend=0) / dt
    )
