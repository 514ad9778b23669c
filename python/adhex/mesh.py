"""From a mesh or a point cloud to a job on a grid, and from its result back to the mesh.

It needs `adhex[mesh]`, and is run as `python -m adhex.mesh`.
"""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ._mesh_case import to_grid, to_mesh
from ._mesh_files import MM_PER_UNIT
from ._tool import finite, positive, run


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
    add("--site", type=finite, nargs=3, metavar="MM", help="where a beat starts", **paced)
    add("--stimulus", type=Path, metavar="VTX", help="or the nodes at which it does", **paced)
    add("--unit", choices=MM_PER_UNIT, help="of the mesh; by default mm, or um for openCARP")
    add("--thickness", type=positive, help="mm, of a wall around a surface or points")
    add("--spacing", type=positive, help="mm; by default one that resolves the front")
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
    return run(_parser(), arguments)


if __name__ == "__main__":
    sys.exit(main())
