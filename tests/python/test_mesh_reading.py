"""A grid has its mesh's tissue and connections, or the mesh is refused."""

import json
import subprocess
import sys
import tomllib
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
import vtkmodules.all as vtk
from adhex import Job, _mesh_grid
from adhex._mesh_files import add_arrays, output_of, read_mesh
from adhex._mesh_grid import simulated
from adhex.mesh import main
from harness import adhex
from scipy import ndimage
from vtkmodules.util.numpy_support import numpy_to_vtk

pytestmark = pytest.mark.usefixtures("doubting")


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def to_grid(words, out="case"):
    return main(f"to-grid {words} --site 1 1 1 --out {out}".split())


def block(*counts):
    """Its nodes, and each cube's eight in VTK's order."""
    nodes = np.argwhere(np.ones(np.add(counts, 1))).astype(float)
    ring = [(a, b, c) for c in (0, 1) for a, b in ((0, 0), (1, 0), (1, 1), (0, 1))]
    corners = np.argwhere(np.ones(counts))[:, None] + ring
    return nodes, np.ravel_multi_index(tuple(corners.T), tuple(np.add(counts, 1))).T


def tetrahedra(cubes):
    return np.concatenate([cubes[:, [0, a, b, 6]] for a, b in pairwise((1, 2, 3, 7, 4, 5, 1))])


def grid_of(nodes, *lists, **on_elements):
    data, points = vtk.vtkUnstructuredGrid(), vtk.vtkPoints()
    points.SetData(numpy_to_vtk(nodes, deep=True))
    data.SetPoints(points)
    for element in (element for elements in lists for element in elements.tolist()):
        data.InsertNextCell({3: 5, 4: 10, 8: 12}[len(element)], len(element), element)
    add_arrays(data.GetCellData(), on_elements)
    return data


def write(name, data, binary=True):
    suffix = Path(name).suffix
    if suffix in {".stl", ".ply", ".vtp"}:
        data = output_of(vtk.vtkGeometryFilter(), data)
    writers = {".vtu": vtk.vtkXMLUnstructuredGridWriter, ".vtp": vtk.vtkXMLPolyDataWriter}
    writers |= {".vtk": vtk.vtkDataSetWriter, ".stl": vtk.vtkSTLWriter, ".ply": vtk.vtkPLYWriter}
    writer = writers[suffix]()
    if suffix not in {".vtu", ".vtp"}:
        writer.SetFileType(1 + binary)
    writer.SetInputData(data)
    writer.SetFileName(name)
    writer.Write()
    return name


def write_carp(nodes, kind, elements, fibres):
    np.savetxt("m.pts", 1000 * nodes, "%.1f", header=str(len(nodes)), comments="")
    form = kind + " %d" * elements.shape[1]
    np.savetxt("m.elem", elements, form, header=str(len(elements)), comments="")
    np.savetxt("m.lon", fibres, "%.3f", header="1", comments="")


def arrays(case):
    return {file.name: np.load(file).tolist() for file in Path(case).glob("*.npy")}


@pytest.mark.parametrize(
    ("name", "binary"),
    [(f"m.{kind}", binary) for kind in ("vtk", "ply", "stl") for binary in (False, True)]
    + [(f"m.{kind}", True) for kind in ("vtu", "vtp", "pts", "elem", "lon")],
)
def test_a_cut_off_mesh_gives_the_clean_case_or_is_refused(name, binary):
    nodes, cubes = block(6, 5, 3)
    fibres = np.tile([0.125, 1, 0.625], (6 * len(cubes), 1))
    if name in {"m.pts", "m.elem", "m.lon"}:
        write_carp(nodes, "Tt", tetrahedra(cubes), fibres)
    else:
        write(name, grid_of(nodes, tetrahedra(cubes), fiber=fibres), binary)
    words = name + " --thickness 2" * name.endswith(("ply", "stl"))
    assert to_grid(words, "clean") == 0
    whole = Path(name).read_bytes()
    for share in (*np.random.default_rng(list(name.encode())).random(2), 0.9, 1 - 3 / len(whole)):
        Path(name).write_bytes(whole[: int(share * len(whole))])
        code = to_grid(words, share)
        assert code == 2 or (code == 0 and arrays(str(share)) == arrays("clean")), share


def test_a_mesh_that_ends_where_its_arrays_begin_is_refused():
    nodes, cubes = block(4, 4, 3)
    file = Path(write("m.vtk", grid_of(nodes, cubes, fiber=np.ones((len(cubes), 3)))))
    file.write_bytes(file.read_bytes().partition(b"FIELD")[0])
    assert to_grid("m.vtk") == 2


@pytest.mark.parametrize("name", ["m.vtu", "m.stl"])
@pytest.mark.parametrize("seed", range(4))
def test_a_slab_with_a_slit_keeps_its_volume_and_its_connections(name, seed, capsys):
    """The first has the width that only a finer spacing keeps."""
    random = np.random.default_rng(seed)
    width, row = (0.5, 4) if seed == 0 else (random.uniform(0.05, 0.9), random.integers(3, 6))
    nodes, cubes = block(20, 9, 3)
    slit = (nodes[cubes[:, 0], 1] == row) & (nodes[cubes[:, 0], 0] < 16)
    nodes[nodes[:, 1] > row, 1] -= 1 - width
    if to_grid(write(name, grid_of(nodes, tetrahedra(cubes[~slit])))) == 2:
        assert width < 0.31
        assert "closes a gap" in capsys.readouterr().err
        return
    cells, spacing = (
        simulated(np.load("case/mask.npy")),
        Job.load("case/job.toml").keys["grid"]["spacing"],
    )
    assert cells.sum() * spacing**3 == pytest.approx(3 * (160 + 4 * width), rel=0.15)
    assert ndimage.label(cells)[1] == 1
    assert ndimage.label(cells[: int(14 / spacing)])[1] == 2


def test_a_short_slit_is_a_gap_and_a_notch_is_none(capsys):
    nodes, cubes = block(12, 9, 3)
    x, y, _ = nodes[cubes[:, 0]].T
    nodes[nodes[:, 1] > 4, 1] -= 0.98
    for depth, code in (1, 0), (3, 2):
        name = write("m.vtu", grid_of(nodes, tetrahedra(cubes[(y != 4) | (x >= depth)])))
        assert to_grid(name + " --spacing 0.5", f"case{depth}") == code
    assert "closes a gap" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["m.vtp", "m.stl"])
@pytest.mark.parametrize(("radius", "step", "code"), [(0.9, 1, 2), (2, 1, 0), (2, 10, 0)])
def test_a_thickness_does_not_join_the_leaves_of_a_fold(name, radius, step, code, capsys):
    turn, leaf = np.linspace(0, np.pi, 7), np.arange(0, 20, step)
    x = np.r_[leaf, 20 + radius * np.sin(turn), leaf[::-1] + step / 2]
    z = np.r_[0 * leaf, radius * (1 - np.cos(turn)), 0 * leaf + 2 * radius]
    nodes = np.array([[a, y, c] for a, c in zip(x, z, strict=True) for y in range(6)])
    firsts = [6 * i + j for i in range(len(x) - 1) for j in range(5)]
    triangles = np.add.outer(firsts, [[0, 6, 7], [0, 7, 1]]).reshape(-1, 3)
    assert to_grid(write(name, grid_of(nodes, triangles)) + " --thickness 2") == code
    assert ("lower --thickness" in capsys.readouterr().err) == bool(code)


@pytest.mark.parametrize(("shift", "code"), [((0, 0, 1.7), 2), ((0, 0, 0.1), 0), ((9, 0.5, 0), 0)])
def test_a_thickness_joins_only_the_surfaces_that_touch(shift, code, capsys):
    nodes = np.argwhere(np.ones((10, 6, 1)))
    firsts = [6 * i + j for i in range(9) for j in range(5)]
    triangles = np.add.outer(firsts, [[0, 6, 7], [0, 7, 1]]).reshape(-1, 3)
    two = grid_of(np.r_[nodes, nodes + shift], np.r_[triangles, triangles + len(nodes)])
    assert to_grid(write("m.vtp", two) + " --thickness 2") == code
    assert ("lower --thickness" in capsys.readouterr().err) == bool(code)


def test_a_seam_that_rounding_opened_is_no_gap():
    turn = np.linspace(0, 2 * np.pi, 41)
    nodes = np.array([[8 * np.cos(a) - 7, 8 * np.sin(a), z] for a in turn for z in range(6)])
    firsts = [6 * i + j for i in range(40) for j in range(5)]
    triangles = np.add.outer(firsts, [[0, 6, 7], [0, 7, 1]]).reshape(-1, 3)
    assert to_grid(write("m.vtp", grid_of(nodes, triangles)) + " --thickness 2") == 0


def test_a_partitioned_mesh_is_one_and_a_cut_is_not(capsys):
    nodes, cubes = block(20, 8, 3)
    x, y, _ = nodes[cubes[:, 0]].T
    twice = np.r_[nodes, nodes]
    assert to_grid(write("m.vtu", grid_of(twice, cubes + len(nodes) * (y >= 4)[:, None]))) == 0
    own = (y >= 4)[:, None] & (nodes[cubes, 1] == 4) & (nodes[cubes, 0] < 16)
    assert (x[own.any(axis=1)] < 16).all()
    assert to_grid(write("m.vtu", grid_of(twice, cubes + len(nodes) * own)), "cut") == 2
    assert "closes a gap" in capsys.readouterr().err


def test_a_bridge_is_not_lost(capsys):
    nodes, cubes = block(13, 9, 9)
    x, y, z = nodes[cubes[:, 0]].T
    nodes[:, 1:] -= 0.9 * (nodes[:, 1:] > 4)
    assert to_grid(write("m.vtu", grid_of(nodes, cubes[(x != 6) | (y == 4) & (z == 4)]))) == 2
    assert "two cells thick" in capsys.readouterr().err


def test_only_the_volumes_own_elements_and_nodes_are_tissue():
    nodes, cubes = block(10, 10, 4)
    faces, elements = cubes[nodes[cubes[:, 0], 2] == 2][:, :3], tetrahedra(cubes)
    fibres = np.r_[np.zeros((len(faces), 3)), np.tile([0.0, 1, 0], (len(elements), 1))]
    spare = np.r_[nodes, nodes[:20] + 15]
    assert to_grid(write("m.vtu", grid_of(spare, faces, elements, fiber=fibres))) == 0
    assert (np.load("case/fibres.npy") == [0, 1, 0]).all()


@pytest.mark.parametrize("order", [[7, 6, 5, 4, 3, 0, 1, 2], range(8)], ids=["openCARP", "VTK"])
def test_hexahedra_are_read_and_the_bath_stays_one(order):
    nodes, cubes = block(8, 8, 6)
    bath = nodes[cubes[:, 0], 2] >= 3
    write_carp(nodes, "Hx", cubes[:, order], np.outer(~bath, [1, 0, 0]))
    assert to_grid("m.pts --spacing 0.5") == 0
    mask, grid = np.load("case/mask.npy"), json.loads(Path("case/mesh.json").read_text())
    assert mask.sum() == 8 * 8 * 3 * 8
    Path("fit").mkdir()
    Path("fit/result.json").write_text(
        json.dumps({"job": grid | {"shape": mask.shape, "spacing": [0.5] * 3}})
    )
    np.save("fit/fibres.npy", mask[..., None] * [0.0, 1, 0])
    np.save("fit/activation_0.npy", np.where(mask, 5, np.nan))
    for out in ("fitted.dat", "fitted.vtu"):
        assert main(["to-mesh", "case", "fit", "--out", out]) == 0
    np.testing.assert_array_equal(np.loadtxt("fitted.lon", skiprows=1), np.outer(~bath, [0, 1, 0]))
    np.testing.assert_allclose(
        np.loadtxt("fitted.activation_0.dat"), np.where(nodes[:, 2] > 3, -1, 5)
    )
    assert to_grid("fitted.vtu --unit um --spacing 0.5", "again") == 0
    assert (np.load("again/fibres.npy")[mask] == [0, 1, 0]).all()


def test_a_surface_needs_one_inside(capsys):
    nodes, cubes = block(8, 8, 4)
    box = output_of(vtk.vtkGeometryFilter(), grid_of(nodes, tetrahedra(cubes)))
    faces = np.array(
        [[box.GetCell(i).GetPointId(j) for j in range(3)] for i in range(box.GetNumberOfCells())]
    )
    places = read_mesh(Path(write("m.vtp", box))).nodes
    assert to_grid(write("m.vtp", grid_of(places, faces, faces[:20]))) == 2
    assert "three faces" in capsys.readouterr().err
    assert (
        to_grid(write("m.vtp", grid_of(np.r_[places, places + 2.1], faces, faces + len(places))))
        == 2
    )
    assert "cut through each other" in capsys.readouterr().err
    inner = grid_of(np.r_[2 * places, places + 2], faces, faces + len(places))
    assert to_grid(write("m.vtp", inner) + " --spacing 0.5", "hollow") == 0
    assert np.load("hollow/mask.npy").sum() == 7 * 256 * 8
    add_arrays(inner.GetCellData(), {"BoundaryLabels": np.repeat([[1, 0], [2, 1]], len(faces), 0)})
    assert to_grid(write("m.vtp", inner), "labelled") == 0
    assert np.load("labelled/mask.npy").all()


def test_a_table_of_points_is_understood_or_refused(capsys):
    nodes = block(8, 6, 0)[0]
    for header in ("id,px,py,pz", ""):
        np.savetxt("m.csv", np.c_[1 : len(nodes) + 1, nodes], "%g", ",", header=header, comments="")
        assert to_grid("m.csv --thickness 4") == 2
        assert "x,y,z" in capsys.readouterr().err.replace(" and ", ",").replace(" ", "")
    for header, unit in (
        ("x (um),y (um),z (um)", "um"),
        ("x,y,z", "um"),
        ("px [um],py [um],pz [um]", None),
    ):
        np.savetxt("m.csv", 1000 * nodes, "%g", ",", header=header, comments="")
        np.testing.assert_allclose(read_mesh(Path("m.csv"), unit).nodes, nodes)


def test_the_job_that_is_made_has_no_thin_tissue(capsys):
    points = np.random.default_rng(1200).normal(size=(1200, 3))
    points *= 15 / np.linalg.norm(points, axis=1)[:, None]
    rows = np.c_[points, 15 * np.arccos(points[:, 2] / 15) / 0.7]
    np.savetxt("m.csv", rows, "%.3f", ",", header="x,y,z,lat", comments="")
    words = "to-grid m.csv --electrodes m.csv --out case --spacing 0.97 --thickness"
    assert main([*words.split(), "3"]) == 2
    assert "cells are lost" in capsys.readouterr().err
    assert main([*words.split(), "4"]) == 0
    assert Job.load("case/job.toml").check()["cells"] > 0


def test_the_seam_of_a_structured_grid_is_no_gap():
    angles = np.linspace(0, 2 * np.pi, 41)
    z, angle, radius = np.meshgrid(np.arange(4.0), angles, np.arange(5.0, 9), indexing="ij")
    nodes = np.stack([radius * np.cos(angle) - 5, radius * np.sin(angle), z], axis=-1)
    ring, points = vtk.vtkStructuredGrid(), vtk.vtkPoints()
    points.SetData(numpy_to_vtk(nodes.reshape(-1, 3), deep=True))
    ring.SetDimensions(4, 41, 4)
    ring.SetPoints(points)
    assert to_grid(write("ring.vtk", ring)) == 0


def test_a_nodes_value_does_not_cross_a_gap():
    """One block has fine elements, and the other is a single one, whose nodes are far away."""
    fine, cubes = block(12, 3, 12)
    corners, cube = block(1, 1, 1)
    nodes = np.r_[fine, corners * [12, 4, 12] + [0, 4.5, 0]]
    data = grid_of(nodes, cubes, cube + len(fine))
    add_arrays(data.GetPointData(), {"fiber": np.eye(3)[2 * (nodes[:, 1] > 4)]})
    assert to_grid(write("m.vtu", data) + " --spacing 0.5 --accept all") == 0
    fibres, mask = np.load("case/fibres.npy"), np.load("case/mask.npy")
    assert mask[:, 9:].all()
    assert (fibres[:, 9:, :, 2] == 1).all()
    assert (fibres[:, :6, :, 0] == 1).all()


def test_electrodes_keep_their_member(capsys):
    nodes, cubes = block(8, 6, 3)
    places = nodes[::7]
    np.savez("lat.npz", a=np.c_[places, 2 * np.linalg.norm(places, axis=1)], b=[0])
    mesh, described = (
        write("m.vtu", grid_of(nodes, cubes)),
        "lat.npz:a:frame=grid:time_unit=ms:in=mm",
    )
    assert to_grid(f"{mesh} --electrodes lat.npz:a") == 2
    assert "lat.npz:a:frame=?:time_unit=?:in=?" in capsys.readouterr().err
    assert to_grid(f"{mesh} --electrodes {described}") == 0
    job = Job.load("case/job.toml").replace(accept=["all"])
    assert job.keys["beat"][0]["electrodes"].endswith(described)
    job.check()


@pytest.mark.parametrize("name", ["out.vtu", "out.dat"])
def test_a_mesh_that_cannot_be_written_leaves_no_file(name):
    nodes, cubes = block(8, 6, 3)
    assert to_grid(write("m.vtu", grid_of(nodes, cubes))) == 0
    adhex("run", "case/job.toml", "--out", "result", "--threads", 1)
    words = [sys.executable, "-m", "adhex.mesh", "to-mesh", "case", "result", "--out", name]
    before = {*Path().iterdir()}
    ended = subprocess.run(["prlimit", "--fsize=1000", *words], capture_output=True, check=False)
    assert ended.returncode == 1
    assert {*Path().iterdir()} == before


def test_lines_and_decimal_tags_leave_a_mesh_as_it_is(capsys):
    nodes, cubes = block(6, 5, 3)
    elements = tetrahedra(cubes)
    write_carp(nodes, "Tt", elements, np.tile([0, 1, 0], (len(elements), 1)))
    rows = Path("m.elem").read_text().splitlines()[1:]
    for case, tag, lines in ("plain", 10, []), ("other", 10.0, ["Ln 0 9 3.00"]):
        listed = [len(rows) + len(lines), *(f"{row} {tag}" for row in rows), *lines]
        Path("m.elem").write_text("".join(f"{row}\n" for row in listed))
        Path("m.lon").write_text("1\n" + "0 1 0\n" * listed[0])
        assert to_grid("m.pts --regions tags", case) == 0
    assert arrays("other") == arrays("plain")
    assert "1 elements are lines" in capsys.readouterr().out


def test_only_cells_at_a_walls_faces_need_their_exact_distance(monkeypatch):
    asked = []

    class Counting(vtk.vtkImplicitPolyDataDistance):
        def FunctionValue(self, places, distances):
            asked.append(places.GetNumberOfTuples())
            super().FunctionValue(places, distances)

    monkeypatch.setattr(_mesh_grid, "vtkImplicitPolyDataDistance", Counting)
    corners = np.array([[0, 0, 0], [20, 0, 0], [20, 20, 20], [0, 20, 20]], float)
    write_carp(corners, "Tr", np.array([[0, 1, 2], [0, 2, 3]]), np.eye(3)[[0, 0]])
    grid = _mesh_grid.Grid.around(corners, 0.5, 1)
    wall = _mesh_grid.tissue_of(read_mesh(Path("m.pts"), None), grid, 2).ravel()
    places = grid.positions(np.ones(grid.shape, bool))
    x, y, z = places.T
    nearest = np.clip(np.c_[x, (y + z) / 2, (y + z) / 2], 0, 20)
    assert np.array_equal(wall, np.linalg.norm(places - nearest, axis=1) <= 1)
    assert sum(asked) < wall.sum()


@pytest.mark.parametrize("on_voxels", [False, True])
def test_a_label_image_is_not_taken_for_its_box(on_voxels, capsys):
    def image(labels):
        data = vtk.vtkImageData()
        data.SetDimensions(*np.add(labels.shape, on_voxels))
        on = data.GetCellData() if on_voxels else data.GetPointData()
        add_arrays(on, {"labels": labels.ravel("F")})
        write("image.vtk", data)
        return "image.vtk --spacing 0.5"

    half = np.indices((6, 5, 4))[0] // 3
    assert to_grid(image(half)) == 2
    assert "grid.mask" in capsys.readouterr().err
    assert to_grid(image(half) + " --regions labels") == 2
    assert to_grid(image(half + 1) + " --regions labels") == 0
    assert to_grid(image(np.ones_like(half)), "whole") == 0


def test_half_the_stimulus_fires_in_the_fastest_tissue_that_the_fit_may_reach(local):
    nodes, cubes = block(12, 12, 12)
    write("wall.vtu", grid_of(2 * nodes, cubes))
    times = np.linalg.norm(2 * nodes - 12, axis=1) / 0.7
    np.savetxt("lat.csv", np.c_[2 * nodes, times][::7], delimiter=",")
    site = ["--site", "12", "12", "12"]
    assert main(["to-grid", "wall.vtu", "--electrodes=lat.csv", *site, "--out=case"]) == 0
    keys = tomllib.loads(Path("case/job.toml").read_text())
    sigma = keys["tissue"]["sigma_l"] * keys["fit"]["bounds"]["scale"][1]
    (site,) = keys["beat"][0]["stimulus"]
    halved = {
        "kind": "forward",
        "grid": keys["grid"] | {"mask": np.load("case/mask.npy")},
        "time": {"duration": 20},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": [site | {"amplitude": site["amplitude"] / 2}]}],
        "accept": ["all"],
    }
    assert np.nanmin(local.run(Job(halved)).activation(), initial=np.inf) < 1
