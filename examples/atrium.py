"""From a mapping system's mesh vertices to a wall mask to a fit: data set 2 of openep/openep-py."""

import shutil

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial
from workshop import Array, Workshop, arguments, existing_file

# The points are up to 3 mm apart, so a thinner wall would have holes that the atrium lacks.
HALF_THICKNESS_MM = 2.0
NEIGHBOURHOOD_MM = 4.0


def wall_mask(points: Array, shape: list[int], spacing: float) -> NDArray[np.bool_]:
    """The largest connected part of the cells near a point. Points are given in cells."""
    cells = np.indices(shape).reshape(3, -1).T
    reach = HALF_THICKNESS_MM / spacing
    distance, _ = spatial.KDTree(points).query(cells, distance_upper_bound=reach)
    labels, _ = ndimage.label(np.isfinite(distance).reshape(shape))
    return np.asarray(labels == np.argmax(np.bincount(labels[labels > 0])))


def explain_residuals(points: Array, recorded: Array, simulated: Array, spacing: float) -> None:
    """One front reaches no place before all its surroundings, so such places keep a residual."""
    known = np.isfinite(recorded - simulated)
    points, recorded, residual = points[known], recorded[known], (simulated - recorded)[known]
    squared = (residual - residual.mean()) ** 2
    tree = spatial.KDTree(points)
    around = tree.query_ball_point(points, NEIGHBOURHOOD_MM / spacing)
    earliest = np.array(
        [recorded[i] < recorded[near].min() + 1e-9 for i, near in enumerate(around)]
    )
    earliest[np.argmin(recorded)] = False
    distance, _ = spatial.KDTree(points[earliest]).query(points)
    close = np.asarray(distance) * spacing <= NEIGHBOURHOOD_MM
    print(f"Median absolute residual: {np.sqrt(np.median(squared)):.2f} ms")
    print(
        f"{earliest.sum()} points are the earliest within {NEIGHBOURHOOD_MM:g} mm, and not paced. "
        f"The {close.mean():.0%} of the points that are that close to one "
        f"hold {squared[close].sum() / squared.sum():.0%} of the squared residual."
    )


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("points", type=existing_file, help="a CSV of x, y, z, lat, with a header")
    options = parser.parse_args()
    shop = Workshop("atrium", options)
    shutil.copyfile(options.points, shop.folder / "points.csv")
    table = np.genfromtxt(options.points, delimiter=",", skip_header=1)
    grid = shop.job["grid"]
    points = (table[:, :3] - grid["origin"]) / grid["spacing"]
    shop.save("wall", wall_mask(points, grid["shape"], grid["spacing"]))
    shop.fit()
    simulated = ndimage.map_coordinates(shop.load("fit/activation_0"), points.T, order=1)
    explain_residuals(points, table[:, 3], simulated, grid["spacing"])
    shop.print_report_path()


if __name__ == "__main__":
    main()
