"""The grid's elements and operators in NumPy, written from the manual and not from the engine."""

import itertools
from collections.abc import Iterable
from typing import Any

import numpy as np
import scipy.sparse

Array = Any
Fields = dict[str, Array]

AXES = np.eye(3, dtype=int)
CORNERS = np.array(list(itertools.product((0, 1), repeat=3)))
FIBRE = ["fibre_x", "fibre_y", "fibre_z"]


class Mesh:
    """Fields are flat, in the C order of the shape. `live` marks the simulated cells."""

    def __init__(self, mask: Array, spacing: Array, origin: Array, periodic: Array) -> None:
        self.shape, self.size, self.h, self.origin = mask.shape, mask.size, spacing, origin
        self.thin = np.array(self.shape) == 1
        self.wraps = self.thin | periodic
        self.index = np.indices(self.shape).reshape(3, -1).T
        self.position = origin + spacing * self.index
        corners = np.stack([self.shifted(corner) for corner in CORNERS], -1)
        self.elements = corners[self.inside((1, 1, 1)) & mask.ravel()[corners].all(1)]
        self.mass = spacing.prod() / 8 * np.bincount(self.elements.ravel(), minlength=self.size)
        self.live = self.mass > 0

    def shifted(self, offset: Array) -> Array:
        return np.ravel_multi_index(tuple((self.index + offset).T), self.shape, mode="wrap")

    def inside(self, offset: Array) -> Array:
        place = self.index + offset
        return (self.wraps | ((place >= 0) & (place < self.shape))).all(1)

    def neighbours(self, offset: Array) -> tuple[Array, Array]:
        """The pairs of simulated cells that lie this far apart."""
        there = self.shifted(offset)
        here = np.flatnonzero(self.inside(offset) & self.live & self.live[there])
        return here, there[here]

    def matrix(self, values: Array, rows: Array, columns: Array) -> Array:
        values, rows, columns = (a.ravel() for a in np.broadcast_arrays(values, rows, columns))
        return scipy.sparse.csr_matrix((values, (rows, columns)), (self.size, self.size))

    def diffusivity(self, p: Fields) -> Array:
        """Each active element's tensor."""
        fibres = np.stack([p[name] for name in FIBRE], -1)
        along = np.einsum("ca,cb,c->cab", fibres, fibres, 1 / (fibres * fibres).sum(1))
        sigma_l, sigma_t, chi, cm = (
            p[name][:, None, None] for name in ("sigma_l", "sigma_t", "chi", "cm")
        )
        cells = (sigma_t * np.eye(3) + (sigma_l - sigma_t) * along) / (chi * cm)
        return cells[self.elements].mean(1)

    def stiffness(self, p: Fields) -> Array:
        """Assembled by Gauss quadrature."""
        local = np.zeros((3, 3, 8, 8))
        for point in itertools.product(0.5 + np.array([-1, 1]) / np.sqrt(12), repeat=3):
            factors = np.where(CORNERS, point, 1 - np.array(point))
            slopes = factors.prod(1, keepdims=True) / factors * (2 * CORNERS - 1) / self.h
            local += np.einsum("ia,jb->abij", slopes, slopes) * self.h.prod() / 8
        values = np.einsum("eab,abij->eij", self.diffusivity(p), local)
        return self.matrix(values, self.elements[:, :, None], self.elements[:, None])

    def stencil(self, taps: Iterable[tuple[Array, float]]) -> Array:
        return sum(self.matrix(weight, *self.neighbours(offset)) for offset, weight in taps)

    def trilinear(self, points: Array) -> Array:
        """A row of shares for each point, at the nearest place in an active element."""
        shares = np.zeros((len(points), self.size))
        for row, point in zip(shares, points, strict=True):
            offsets = (point - self.position[self.elements[:, 0]]) / self.h
            fractions = offsets.clip(0, 1)
            best = (((offsets - fractions) * self.h) ** 2).sum(1).argmin()
            weights = np.where(CORNERS, fractions[best], 1 - fractions[best]).prod(1)
            np.add.at(row, self.elements[best], weights)
        return shares
