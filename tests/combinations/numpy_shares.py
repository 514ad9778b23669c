"""The section "Between cells" of docs/models.md, in NumPy."""

import numpy as np
from numpy_mesh import Array, Mesh


def snapped(u: Array, slack: float = 1e-9) -> Array:
    return np.where(np.abs(u - np.round(u)) <= slack, np.round(u), u)


def lagrange(u: Array, radius: int) -> tuple[Array, Array]:
    """The cells round each place, and their shares."""
    e, js = np.floor(u), range(1 - radius, radius + 1)
    shares = [np.prod([(u - e - m) / (j - m) for m in js if m != j], 0) for j in js]
    return e.astype(int)[..., None] + js, np.stack(shares, -1)


def gauss(a: Array, b: Array, more_cuts: Array = ()) -> tuple[Array, Array]:
    """A row of points and of weights for each interval, which is cut at every cell."""
    cells = np.arange(np.floor(a.min()), np.ceil(b.max()) + 1) + 0 * a[:, None]
    cuts = np.sort(np.column_stack([cells, *more_cuts]).clip(a[:, None], b[:, None]))
    nodes, weights = np.polynomial.legendre.leggauss(4)
    half = np.diff(cuts)[..., None] / 2
    points = cuts[:, :-1, None] + half * (1 + nodes)
    return points.reshape(len(a), -1), (half * weights).reshape(len(a), -1)


class Between:
    """Each cell's share in a receiver or a source, for a model of this radius."""

    def __init__(self, mesh: Mesh, radius: int) -> None:
        self.mesh, self.radius = mesh, radius

    def place(self, point: Array) -> Array:
        return snapped((np.array(point) - self.mesh.origin) / self.mesh.h)

    def along(self, axis: int, points: Array, weights: Array) -> Array:
        """For each row of points, the weighted sum of their shares in the axis's cells."""
        n, (cells, shares) = self.mesh.shape[axis], lagrange(points, self.radius)
        inside = self.mesh.wraps[axis] | ((cells >= 0) & (cells < n))
        index = cells % n + n * np.arange(len(points))[:, None, None]
        values = shares * inside * weights[..., None]
        return np.bincount(index.ravel(), values.ravel(), n * len(points)).reshape(-1, n)

    def at(self, axis: int, u: float) -> Array:
        return self.along(axis, np.array([[u]]), np.ones((1, 1)))[0]

    def receivers(self, points: Array) -> Array:
        rows = [[self.at(axis, u) for axis, u in enumerate(self.place(p))] for p in points]
        return np.array([np.einsum("i,j,k", *row).ravel() for row in rows]) * self.mesh.live

    def side(self, axis: int, a: float, b: float) -> Array:
        n = self.mesh.shape[axis]
        if a <= 0 and b >= n - 1:
            return np.ones(n)
        if n == 1:
            return np.zeros(1)
        if b - a <= 1 + 1e-9:
            return self.at(axis, snapped((a + b) / 2))
        ends = np.clip([a, b], -0.5, n - 0.5) if self.mesh.wraps[axis] else np.array([a, b])
        return self.along(axis, *gauss(ends[:1], ends[1:]))[0]

    def box(self, lo: Array, hi: Array) -> Array:
        return np.einsum("i,j,k", *map(self.side, range(3), lo, hi)).ravel()

    def sphere(self, centre: Array, radius: float) -> Array:
        mesh, centre = self.mesh, self.place(centre)
        axes = np.flatnonzero(~mesh.thin)
        square = radius**2 - ((centre * mesh.h)[mesh.thin] ** 2).sum()
        size = (2, np.pi, 4 * np.pi / 3)[len(axes) - 1] * square ** (len(axes) / 2)
        if size <= mesh.h[axes].prod():
            return self.box(centre * ~mesh.thin, centre * ~mesh.thin)
        return self.chords(axes, centre, np.array([square])).ravel()

    def chords(self, axes: Array, centre: Array, squares: Array) -> Array:
        """The shares of a ball along these axes, for each squared radius."""
        axis, inner = axes[0], axes[1:]
        n, h, c = self.mesh.shape[axis], self.mesh.h[axis], centre[axis]
        half = np.sqrt(squares.clip(0)) / h
        ends = np.array([c - half, c + half])
        if self.mesh.wraps[axis]:
            ends = ends.clip(*((c - n / 2, c + n / 2) if -0.5 <= c <= n else (-0.5, n - 0.5)))
        if not inner.size:
            return self.along(axis, *gauss(*ends))
        cuts = [c - half + 2 * half * share for share in (1 / 16, 1 / 4, 3 / 4, 15 / 16)]
        rows = []
        for square, points, weights in zip(squares, *gauss(ends[0], ends[1], cuts), strict=True):
            rest = self.chords(inner, centre, square - ((points - c) * h) ** 2)
            rows.append((self.along(axis, points[:, None], weights[:, None]).T @ rest).ravel())
        return np.array(rows)
