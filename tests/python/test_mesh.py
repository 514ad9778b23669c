"""Meshes and point clouds become jobs, and results come back on their nodes."""

import tomllib
from itertools import permutations
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from adhex._mesh_case import _stimulus_place
from adhex._mesh_files import read_mesh, write_mesh
from adhex._mesh_grid import Grid, Sampler
from adhex._mesh_job import Beat, guess_tissue
from adhex.mesh import main
from harness import adhex, adhex_json
from surfaces import write_surface
from vtkmodules.vtkFiltersSources import vtkSphereSource
from vtkmodules.vtkIOXML import vtkXMLPolyDataWriter

pytestmark = pytest.mark.usefixtures("doubting")

SIZE = (16, 10, 3)
CORNER = np.array([-5, 20, 7])


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def mesh(command: str, code: int = 0) -> None:
    assert main(command.split()) == code


def write_slab(fibres: bool = False) -> Any:
    """openCARP's files of tetrahedra, with the tags 1 and 2 along x. Returns the nodes in mm."""
    places = np.argwhere(np.ones(np.add(SIZE, 1)))
    steps = np.array(
        [np.vstack([[0, 0, 0], np.eye(3)[[*p]].cumsum(0)]) for p in permutations(range(3))]
    )
    corners = (np.argwhere(np.ones(SIZE))[:, None, None] + steps).reshape(-1, 4, 3).astype(int)
    elements = np.ravel_multi_index(tuple(corners.T), tuple(np.add(SIZE, 1))).T
    x = corners[:, 0, 0]
    np.savetxt("slab.pts", 1000 * (places + CORNER), header=str(len(places)), comments="")
    rows = np.column_stack([elements, 1 + (x >= 8)])
    np.savetxt("slab.elem", rows, "Tt %d %d %d %d %d", header=str(len(rows)), comments="")
    if fibres:
        along = np.eye(3)[(x >= 8).astype(int)] * (x < 14)[:, None]
        np.savetxt("slab.lon", along, header="1", comments="")
    face = np.flatnonzero(places[:, 0] == 0)
    np.savetxt("face.vtx", face, "%d", header=f"{len(face)}\nintra", comments="")
    return places + CORNER


def write_sphere(end_degrees: float = 180) -> None:
    sphere, writer = vtkSphereSource(), vtkXMLPolyDataWriter()
    sphere.SetRadius(10)
    sphere.SetThetaResolution(40)
    sphere.SetPhiResolution(40)
    sphere.SetEndPhi(end_degrees)
    writer.SetInputConnection(sphere.GetOutputPort())
    writer.SetFileName("sphere.vtp")
    writer.Write()


def volume(case: str) -> float:
    spacing = tomllib.loads(Path(case, "job.toml").read_text())["grid"]["spacing"]
    return float(np.load(f"{case}/mask.npy").sum() * spacing**3)


def test_a_plane_front_comes_back_on_opencarps_nodes() -> None:
    nodes = write_slab()
    mesh("to-grid slab.pts --stimulus face.vtx --out case")
    assert volume("case") == pytest.approx(np.prod(SIZE), rel=0.1)
    assert abs(adhex_json("check", "case/job.toml")["speed_error"]["along"]) < 0.1
    adhex("run", "case/job.toml", "--out", "result", "--threads", 1)
    mesh("to-mesh case result --out slab.dat")
    times, x = np.loadtxt("slab.activation_0.dat"), nodes[:, 0] - CORNER[0]
    assert np.ptp(times[x == 9]) < 0.05
    assert 6 / (times[x == 12][0] - times[x == 6][0]) == pytest.approx(0.4, rel=0.12)
    assert len(np.loadtxt("slab.activation_0.elem.dat")) == 6 * np.prod(SIZE)
    mesh("to-mesh case result --out slab.dat", 2)
    for name in ("slab.vtu", "slab.vtk"):
        mesh(f"to-mesh case result --out {name}")
        again = read_mesh(Path(name), "um")
        np.testing.assert_allclose(again.nodes, nodes)
        np.testing.assert_allclose(again.array("activation_0", 1)[0], times, rtol=1e-8)


@pytest.mark.parametrize("paced", [[[2, 1.5, 1]], [[2, 1.5, 1], [3, 1.5, 1]]])
def test_a_beat_starts_only_on_its_own_side_of_a_gap(paced: list[list[float]]) -> None:
    cells = np.ones((60, 10, 5), bool)
    grid, beat = Grid(np.zeros(3), 0.5, cells.shape), Beat(np.array(paced, float))
    whole: dict[str, Any] = {}
    _stimulus_place(0, beat, grid, cells, whole)
    assert whole["stimulus_0"][:, 5].any() if len(paced) > 1 else not whole
    cells[:50, 4] = False
    parted: dict[str, Any] = {}
    _stimulus_place(0, beat, grid, cells, parted)
    assert parted["stimulus_0"][4, 1:4, 2].all()
    assert not parted["stimulus_0"][:, 4:].any()


def test_fibres_and_tags_keep_their_places_and_the_bath_is_left_out() -> None:
    write_slab(fibres=True)
    mesh("to-grid slab.elem --site -5 20 7 --regions tags --spacing 0.5 --out carp")
    mask, fibres, regions = (np.load(f"carp/{name}.npy") for name in ("mask", "fibres", "regions"))
    assert mask[:28].all()
    assert not mask[28:].any()
    assert (fibres[:16] == [1, 0, 0]).all()
    assert (fibres[16:28] == [0, 1, 0]).all()
    assert (regions[:16] == 1).all()
    assert (regions[16:] == 2).all()
    write_mesh(read_mesh(Path("slab.pts")), Path("slab.vtk"))
    mesh("to-grid slab.vtk --site -5 20 7 --spacing 0.5 --out vtk", 2)
    mesh("to-grid slab.vtk --site -5 20 7 --spacing 0.5 --out vtk --unit um")
    np.testing.assert_array_equal(np.load("vtk/fibres.npy"), fibres)


def test_three_commands_find_a_slow_half_on_a_surface() -> None:
    nodes = write_slab()
    write_mesh(read_mesh(Path("slab.pts")), Path("skin.vtp"))
    mesh("to-grid slab.pts --site -5 20 7 --spacing 0.25 --regions tags --out truth")
    np.save("truth/sigma.npy", np.where(np.load("truth/regions.npy") == 1, 0.3, 0.15))
    text = Path("truth/job.toml").read_text()
    for name in ("sigma_l", "sigma_t"):
        text = text.replace(f"{name} = 0.25", f'{name} = "sigma.npy"')
    Path("truth/job.toml").write_text(text)
    adhex("run", "truth/job.toml", "--out", "times", "--threads", 2)
    mesh("to-mesh truth times --out times.dat")
    rows = np.column_stack([np.loadtxt("times.activation_0.dat") + 100, nodes])
    np.savetxt("lat.csv", rows[::3], delimiter=",", header="lat,x,y,z", comments="")

    mesh("to-grid skin.vtp --unit um --electrodes lat.csv --out case")
    adhex("run", "case/job.toml", "--out", "fit", "--threads", 2)
    mesh("to-mesh case fit --out fitted.vtp")
    fitted = read_mesh(Path("fitted.vtp"), "um")
    sigma, x = fitted.array("sigma_l", 1)[0], fitted.nodes[:, 0] - CORNER[0]
    assert np.median(sigma[(x > 3) & (x < 7)]) == pytest.approx(0.3, rel=0.25)
    assert np.median(sigma[x > 9]) == pytest.approx(0.15, rel=0.25)
    mesh("to-mesh truth fit --out other.vtp", 2)


def test_surfaces_and_points_get_their_volumes(capsys: pytest.CaptureFixture[str]) -> None:
    write_sphere()
    mesh("to-grid sphere.vtp --site 0 0 10 --out ball")
    assert volume("ball") == pytest.approx(4 / 3 * np.pi * 10**3, rel=0.02)
    np.savetxt("cloud.csv", read_mesh(Path("sphere.vtp")).nodes, delimiter=",")
    mesh("to-grid cloud.csv --site 0 0 10 --thickness 4 --out cloud")
    assert volume("cloud") == pytest.approx(4 / 3 * np.pi * (12**3 - 8**3), rel=0.06)
    write_sphere(90)
    mesh("to-grid sphere.vtp --site 0 0 10 --out bowl", 2)
    assert "open along 40 edges" in capsys.readouterr().err
    mesh("to-grid sphere.vtp --site 0 0 10 --thickness 2 --out bowl")
    rim = np.pi / 2 * 2 * np.pi * 10
    assert volume("bowl") == pytest.approx(2 / 3 * np.pi * (11**3 - 9**3) + rim, rel=0.04)


def test_a_thin_wall_is_kept_by_default_and_never_lost_unsaid(
    capsys: pytest.CaptureFixture[str],
) -> None:
    x, y, z = np.indices((80, 30, 30)) * 0.2
    block = np.minimum(2 - abs(z - 3), 5 - x)
    fin = 0.45 - abs(z - 1.5 - 0.2 * x)
    write_surface(
        np.minimum.reduce([np.maximum(block, fin), 7.4 - abs(x - 8), 2 - abs(y - 3)]),
        0.2,
        "fin.vtp",
    )
    mesh("to-grid fin.vtp --site 2 3 3 --spacing 0.62 --out coarse", 2)
    assert "under two cells thick" in capsys.readouterr().err
    mesh("to-grid fin.vtp --site 2 3 3 --spacing 0.62 --accept thin-tissue --out coarse")
    assert tomllib.loads(Path("coarse/job.toml").read_text())["accept"] == ["thin-tissue"]
    mesh("to-grid fin.vtp --site 2 3 3 --out case")
    adhex("run", "case/job.toml", "--out", "result", "--threads", 1)
    mesh("to-mesh case result --out fin.dat")
    assert np.loadtxt("fin.activation_0.dat").min() > 0


def test_nothing_from_outside_the_tissue_reaches_a_node() -> None:
    grid = Grid(np.zeros(3), 1.0, (8, 4, 4))
    x = np.indices(grid.shape)[0].astype(float)
    field = np.where(x < 4, x, 1e9)
    field[0] = np.nan
    places = np.array([[at, 1.2, 1.7] for at in (0.2, 0.8, 2.25, 3.6, 4.5, 7)])
    values = Sampler(grid, x < 4, places).interpolated(field)
    np.testing.assert_allclose(values, [np.nan, 1, 2.25, 3, 3, np.nan])


@pytest.mark.parametrize(
    ("file", "text", "options", "cause"),
    [
        ("slab.pts", "3\n0 0 0\n", "", "1 rows, where it should have 3"),
        ("slab.elem", "1\nTt 0 1 2 99999 1\n", "", "must name nodes"),
        ("slab.elem", "1\nTt 0 1 2 3 1.5\n", "", "no element"),
        ("slab.elem", "1\nPy 0 1 2 3 4 1\n", "", "no element"),
        ("slab.lon", "1\n1 0 0\n", "", "1 rows"),
        ("bad.vtu", "<VTKFile", "", "damaged"),
        ("cloud.csv", "0,0,0\n9,9,9\n", "", "--thickness"),
        ("slab.txt~", "", "--site 0 0 0", "from the tissue"),
        ("slab.txt~", "", "--fibres tags", "1 components"),
        ("slab.txt~", "", "--spacing 0.001", "limit"),
    ],
)
def test_bad_input_names_its_cause(
    file: str, text: str, options: str, cause: str, capsys: pytest.CaptureFixture[str]
) -> None:
    write_slab()
    Path(file).write_text(text)
    given = "slab.pts" if file.startswith("slab") else file
    mesh(f"to-grid {given} --site -5 20 7 --out case {options}", 2)
    assert cause in capsys.readouterr().err
    assert not Path("case").exists()


def test_the_guess_for_a_chamber_follows_the_speed_along_its_wall() -> None:
    """Or healthy tissue would lie beyond the job's bounds."""
    directions = np.random.default_rng(0).normal(size=(400, 3))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    radius, speed = 9, 0.6
    recorded = np.column_stack([radius * directions, radius * np.arccos(directions[:, 2]) / speed])
    guess = guess_tissue([Beat(np.array([[0, 0, radius]]), recorded)], has_fibres=False)
    assert 0.8 * np.sqrt(guess["sigma_l"]) == pytest.approx(speed, rel=0.2)
