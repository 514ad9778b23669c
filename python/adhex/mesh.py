"""From a mesh or a point cloud to a job on a grid, and from its result back to the mesh.

It needs `adhex[mesh]`, and is run as `python -m adhex.mesh`.
"""

import argparse
import math
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ._errors import BY_EXIT_CODE, Error
from ._mesh_case import to_grid, to_mesh
from ._mesh_files import MM_PER_UNIT


def _length(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive length")
    return float(text)


def _position(text: str) -> float:
    if not math.isfinite(float(text)):
        raise argparse.ArgumentTypeError(f"{text} is not finite")
    return float(text)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m adhex.mesh", description=__doc__)
    commands = parser.add_subparsers(required=True)
    there = commands.add_parser("to-grid", help="make a mask, fibres, regions and a job")
    there.set_defaults(action=to_grid, sites=[])
    add = there.add_argument
    add("mesh", type=Path, help="VTK, STL, PLY, openCARP's .pts, or a table of points")
    add("--out", type=Path, required=True, help="a new folder for the case")
    add("--electrodes", type=Path, nargs="+", default=[], help="a table for each beat to fit")
    paced: dict[str, Any] = {"dest": "sites", "action": "append"}
    add("--site", type=_position, nargs=3, metavar="MM", help="where a beat starts", **paced)
    add("--stimulus", type=Path, metavar="VTX", help="or the nodes at which it does", **paced)
    add("--unit", choices=MM_PER_UNIT, help="of the mesh; by default mm, or um for openCARP")
    add("--thickness", type=_length, help="mm, of a wall around a surface or points")
    add("--spacing", type=_length, help="mm; by default one that resolves the front")
    add("--fibres", metavar="ARRAY", help="by default one that is called so")
    add("--regions", metavar="ARRAY", help="labels, with one fitted value each; openCARP's: tags")
    add("--accept", nargs="+", default=[], metavar="DOUBT", help="for the job's `accept`")

    back = commands.add_parser("to-mesh", help="put a result on the mesh's nodes")
    back.set_defaults(action=to_mesh)
    back.add_argument("case", type=Path, help="the folder that to-grid made")
    back.add_argument("result", type=Path, help="a result's folder")
    back.add_argument("--out", type=Path, required=True, help=".vtu, .vtp, .vtk or .dat")
    return parser


def main(arguments: Sequence[str] | None = None) -> int:
    """Returns the exit code, as the `adhex` command has them."""
    options = _parser().parse_args(arguments)
    try:
        options.action(options)
    except (Error, OSError) as error:
        print(f"adhex: {error}", file=sys.stderr)
        return next((code for code, kind in BY_EXIT_CODE.items() if type(error) is kind), 1)
    return 0


if __name__ == "__main__":
    sys.exit(main())
