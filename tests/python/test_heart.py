"""`python -m adhex.heart`, on hearts that are made of ellipsoids."""

import tomllib
from pathlib import Path

import adhex
import nibabel
import numpy as np
import pandas as pd
import pytest
from adhex._mesh_files import add_arrays, output_of
from adhex.heart import main
from scipy.spatial.transform import Rotation
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkFiltersCore import vtkFlyingEdges3D
from vtkmodules.vtkIOXML import vtkXMLPolyDataWriter

# In the heart's own frame, z runs from the apex to the base, and x towards the right ventricle.
INNER, OUTER, TOP = np.array([17.0, 17, 35]), np.array([27.0, 27, 45]), 8
WALL, LV, RV = 2, 3, 1
LABELS = f"--wall {WALL} --lv {LV} --rv {RV}"
TURN = Rotation.from_euler("xyz", [140, 25, -70], degrees=True).as_matrix()
SHIFT = np.array([30.0, -120, 55])


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch, doubting):
    monkeypatch.chdir(tmp_path)


def heart(command, code=0):
    assert main(command.split()) == code


def size_in(own, radii, centre=(0, 0, 0)):
    return np.linalg.norm((own - centre) / radii, axis=-1)


def labels_at(own, rv=True, rv_wall=True):
    labels = np.zeros(own.shape[:-1], np.uint8)
    labels[size_in(own, [33, 27, 37], [15, 0, 0]) < 1] = WALL * (rv and rv_wall)
    labels[size_in(own, [29, 23, 33], [15, 0, 0]) < 1] = RV * rv
    labels[size_in(own, OUTER) < 1] = WALL
    labels[size_in(own, INNER) < 1] = LV
    return labels * (own[..., 2] < TOP)


def write_image(name, axes=None, turn=TURN, change=np.asarray, **parts):
    """`axes` are those of a voxel, in the heart's frame."""
    axes = np.eye(3) if axes is None else np.asarray(axes, float)
    shape = np.ceil(116 / np.linalg.norm(axes, axis=0)).astype(int)
    first = [8, 0, -18] - axes @ (shape - 1) / 2
    own = np.moveaxis(np.indices(shape), 0, -1) @ axes.T + first
    affine = np.vstack([np.column_stack([turn @ axes, turn @ first + SHIFT]), [0, 0, 0, 1]])
    nibabel.Nifti1Image(change(labels_at(own, **parts)), affine).to_filename(name)


def read(case, name, turn=TURN):
    """Its values in the tissue, and their places in the heart's frame."""
    mask = nibabel.load(f"{case}/mask.nii.gz")
    cells = mask.get_fdata() > 0
    places = nibabel.affines.apply_affine(mask.affine, np.argwhere(cells))
    return nibabel.load(f"{case}/{name}.nii.gz").get_fdata()[cells], (places - SHIFT) @ turn


def errors_of_helix(case, helix=(60, -60)):
    """In degrees, for the left ventricle's free wall but for its apex."""
    fibres, own = read(case, "fibres")
    depths = np.linspace(-0.2, 1.2, 281)[:, None, None]
    keep = (own[:, 0] < 0) & (np.hypot(own[:, 0], own[:, 1]) > 8)
    fibres, own = (fibres @ TURN)[keep][::5], own[keep][::5]
    depth = depths[abs(size_in(own, INNER + depths * (OUTER - INNER)) - 1).argmin(axis=0), 0]
    outward = own / (INNER + depth * (OUTER - INNER)) ** 2
    outward /= np.linalg.norm(outward, axis=1, keepdims=True)
    around = np.cross([0, 0, 1], outward)
    around /= np.linalg.norm(around, axis=1, keepdims=True)
    angle = np.radians(helix[0] + (helix[1] - helix[0]) * depth.clip(0, 1))
    rule = np.cos(angle) * around + np.sin(angle) * np.cross(outward, around)
    return np.degrees(np.arccos(abs((fibres * rule).sum(axis=1)).clip(max=1)))


def sites(case, turn=TURN):
    stimuli = tomllib.loads(Path(case, "job.toml").read_text())["beat"][0]["stimulus"]
    return (np.array([one["center"] for one in stimuli]) - SHIFT) @ turn


MIRRORED = 0.7 * np.array([[0, 1, 0], [1, 0, 0], [0, 0, 1]])
OBLIQUE = 0.7 * Rotation.from_euler("xy", [20, 35], degrees=True).as_matrix()


def test_islands_change_nothing_and_a_missing_apex_little(capsys):
    write_image("cine.nii", np.diag([1.5, 1.5, 8]), rv_wall=False)
    image = nibabel.load("cine.nii")
    labels = np.pad(image.dataobj, [(0, 200), (0, 0), (0, 0)])
    labels[2:6, 2:6, 1] = labels[-4:, -4:, 4] = RV
    nibabel.Nifti1Image(labels, image.affine).to_filename("islands.nii")
    heart(f"cine.nii {LABELS} --out clean")
    heart(f"islands.nii {LABELS} --out islands")
    assert "lie apart" in capsys.readouterr().out
    assert (read("clean", "fibres")[0] == read("islands", "fibres")[0]).all()

    write_image("short.nii", rv=False, change=lambda labels: labels * (np.arange(116) > 47))
    heart(f"short.nii --wall {WALL} --lv {LV} --out short")
    assert np.quantile(errors_of_helix("short"), 0.99) < 12


def test_swapped_ventricles_are_refused_though_their_walls_are_as_thick(monkeypatch, capsys):
    monkeypatch.setitem(globals(), "OUTER", INNER + 4)
    write_image("thin.nii")
    heart(f"thin.nii --wall {WALL} --lv {RV} --rv {LV} --out case", 2)
    assert "septum bulges" in capsys.readouterr().err


@pytest.mark.parametrize(("axes", "helix"), [(MIRRORED, (60, -60)), (OBLIQUE, (40, -50))])
def test_an_ellipsoid_has_the_rules_fibres(axes, helix):
    write_image("lv.nii", axes, rv=False)
    heart(f"lv.nii --wall {WALL} --lv {LV} --helix {helix[0]} {helix[1]} --out case")
    errors = errors_of_helix("case", helix)
    assert np.quantile(errors, 0.99) < 4.5
    assert errors.mean() < 1.5 and errors.max() < 5.5
    assert len(sites("case")) == 3


def with_trabeculae(labels):
    """Two papillary muscles, twenty ridges, and a band across the right ventricle."""
    own = np.moveaxis(np.indices(labels.shape), 0, -1) - 57.5 + [8, 0, -18]
    feet = np.random.default_rng(0).normal(size=(20, 3))
    bumps = [([3, 3, 8], INNER * foot / np.linalg.norm(foot)) for foot in feet]
    bumps += [([5, 5, 14], [-9, 8, -10]), ([5, 5, 14], [-9, -8, -10]), ([12, 3, 3], [35, 0, -10])]
    for radii, centre in bumps:
        labels[(size_in(own, radii, centre) < 1) & (labels > 0)] = WALL
    return labels


def test_trabeculae_are_muscle_but_do_not_bend_the_walls_fibres():
    write_image("rough.nii", change=with_trabeculae)
    write_image("bare.nii", change=lambda labels: 1.0 * (with_trabeculae(labels) == WALL))
    heart(f"rough.nii {LABELS} --out rough")
    heart("bare.nii --out bare")
    for case in "rough", "bare":
        assert np.quantile(errors_of_helix(case), 0.99) < 7
        depth, own = read(case, "depth")
        for centre in [-9, 8, -10], [35, 0, -10]:
            assert depth[size_in(own, 2, centre) < 1].max() == 0
    heart(f"rough.nii {LABELS} --compact --out compact")
    assert np.quantile(errors_of_helix("compact"), 0.99) > 20


def test_specks_of_blood_in_the_wall_are_no_endocardium():
    def specked(labels):
        random = np.random.default_rng(0)
        is_wrong = (random.random(labels.shape) < 0.003) & (labels > 0)
        return np.where(is_wrong, random.integers(0, 4, labels.shape, np.uint8), labels)

    write_image("specked.nii", change=specked)
    heart(f"specked.nii {LABELS} --out case")
    assert np.quantile(errors_of_helix("case"), 0.99) < 5


def in_the_scanner():
    to_base, to_rv = np.array([0.6, -0.55, 0.58]), np.array([0.68, 0.73, 0])
    return Rotation.align_vectors([to_base, to_rv], [[0, 0, 1], [1, 0, 0]])[0].as_matrix()


@pytest.mark.parametrize("signs", [(-1, 1, 1), (1, -1, 1), (1, 1, -1), (-1, -1, -1)])
def test_a_heart_that_lies_mirrored_needs_an_option(signs, capsys):
    axes, mirrored = 2 * np.eye(3), np.diag(signs) @ in_the_scanner()
    write_image("lv.nii", axes, mirrored, rv=False)
    write_image("mirrored.nii", axes, mirrored)
    for command in f"lv.nii --wall {WALL} --lv {LV}", f"mirrored.nii {LABELS}":
        heart(f"{command} --spacing 1.5 --out case", 2)
        assert "--mirrored yes" in capsys.readouterr().err


@pytest.mark.parametrize("signs", [(1, 1, 1), (-1, -1, 1)], ids=["RAS", "LPS"])
def test_axes_in_the_reverse_order_are_a_mirror(signs, capsys):
    write_image("zyx.nii", 2 * np.eye(3), (np.diag(signs) @ in_the_scanner())[::-1])
    heart(f"zyx.nii {LABELS} --spacing 1.5 --out case", 2)
    assert "--mirrored yes" in capsys.readouterr().err


def test_a_mirrored_heart_gets_the_mirror_image_of_the_case():
    turns = {"no": in_the_scanner(), "yes": np.diag([-1, 1, 1]) @ in_the_scanner()}
    found = []
    for answer, turn in turns.items():
        write_image(f"{answer}.nii", turn=turn)
        heart(f"{answer}.nii {LABELS} --mirrored {answer} --out {answer}")
        fibres, own = read(answer, "fibres", turn)
        inner = (fibres @ turn)[size_in(own, 3, [-19, 0, -5]) < 1].mean(axis=0)
        at = pd.read_csv(f"{answer}/electrodes.csv", index_col=0).to_numpy()
        found.append((inner * np.sign(inner[2]), sites(answer, turn), (at - SHIFT) @ turn))
    for true, mirrored, limit in zip(*found, (0.05, 3, 3), strict=True):
        assert abs(true - mirrored).max() < limit


def write_surface(name, unit=1):
    """With the labels 1 at the base, 2 outside, and 3 and 4 in the ventricles."""
    own = np.moveaxis(np.mgrid[-30:52, -30:31, -48:12], 0, -1) + 0.3
    image, edges = vtkImageData(), vtkFlyingEdges3D()
    image.SetDimensions(own.shape[:3])
    image.SetOrigin(own[0, 0, 0])
    is_wall = (labels_at(own) == WALL).astype(float)
    image.GetPointData().SetScalars(numpy_to_vtk(is_wall.ravel("F"), deep=True))
    edges.SetValue(0, 0.5)
    edges.ComputeNormalsOn()
    surface = output_of(edges, image)
    nodes = vtk_to_numpy(surface.GetPoints().GetData())
    beyond = nodes + vtk_to_numpy(surface.GetPointData().GetNormals())
    beyond[:, 2] = np.minimum(beyond[:, 2], TOP - 0.01)
    kinds = np.array([2, 4, 2, 3])[labels_at(beyond)]
    kinds[nodes[:, 2] > TOP - 0.3] = 1
    nodes[:] = (nodes @ TURN.T + SHIFT) / unit
    add_arrays(surface.GetPointData(), {"class": kinds})
    writer = vtkXMLPolyDataWriter()
    writer.SetInputData(surface)
    writer.SetFileName(name)
    writer.Write()


def test_each_form_of_a_heart_gives_the_same_case(capsys):
    write_image("labels.nii")
    write_image("mask.nii.gz", MIRRORED / 0.7, change=lambda labels: 255.0 * (labels == WALL))
    write_surface("heart.vtp", unit=10)
    heart(f"labels.nii {LABELS} --out labels")
    heart("mask.nii.gz --out mask")
    heart("heart.vtp --unit cm --array class --lv 3 --rv 4 --base 1 --out surface")
    heart("heart.vtp --unit cm --array class --lv 3 --rv 4 --out uncut")
    for case in "labels", "mask", "surface", "uncut":
        assert np.quantile(errors_of_helix(case), 0.9) < 6, case
        assert abs(sites(case) - sites("labels")).max() < 4, case
    assert "no free wall" not in capsys.readouterr().out
    # The front wall is at +y, and the right ventricle at +x.
    septum, front, back, right_septum, right_wall = sites("labels")
    assert front[1] > 10 > -10 > back[1]
    assert 15 < septum[0] < 19 < 24 < right_septum[0] < 29
    assert 1 < size_in(right_wall, [29, 23, 33], [15, 0, 0]) < 1.07
    assert 25 < np.degrees(np.arctan2(right_wall[1], right_wall[0])) < 35
    assert abs(right_wall[2] - (0.75 * TOP - 0.25 * OUTER[2])) < 3


def test_thick_slices_without_a_right_wall_give_a_job_that_runs(local, capsys):
    """As cine MRI is segmented, with the heart lying in the scanner as hearts do."""
    turn = in_the_scanner()
    write_image("cine.nii", np.diag([-1.4, 1.4, 8]), turn, rv_wall=False)
    heart(f"cine.nii {LABELS} --out case")
    assert "no free wall" in (said := capsys.readouterr().out) and "upright in RAS" in said
    regions, own = read("case", "regions", turn)
    assert (labels_at(own) == WALL).mean() > 0.85
    assert set(regions[own[:, 0] > 35]) == {2, 3}
    at = pd.read_csv("case/electrodes.csv", index_col=0) - SHIFT
    assert at.x.RA > 0 > at.x.LA and at.z.LL < 0 < at.z.RA and at.y.V2 > at.y.V6

    result = local.run(adhex.Job.load("case/job.toml"))
    times = result.activation(0)[nibabel.load("case/mask.nii.gz").get_fdata() > 0]
    assert 40 < times.max() < 90
    depth = read("case", "depth", turn)[0]
    assert times[depth < 0.1].mean() + 8 < times[depth > 0.9].mean()
    areas = result.signals().sum(axis=1)
    assert areas[6] < 0 < areas[11]  # V1 and V6.

    # The case has a fit to such a beat, and a paced beat from the right ventricle's apex.
    np.savetxt("case/beat.csv", result.signals().T, delimiter=",")
    assert adhex.Job.load("case/fit.toml").check()["kind"] == "fit"
    (site,) = adhex.Job.load("case/paced.toml").keys["beat"][0]["stimulus"]
    towards_right, _, towards_base = (site["center"] - SHIFT) @ turn
    assert towards_right > 10 and towards_base < -20


def test_bad_input_names_its_cause_and_writes_nothing(capsys):
    coarse = 3 * np.eye(3)
    write_image("labels.nii", coarse)
    write_image("scan.nii", coarse, change=lambda labels: labels * 0.37)
    write_image("solid.nii", coarse, change=lambda labels: np.minimum(labels, 1))
    write_image("frames.nii", coarse, change=lambda labels: np.stack([labels] * 2, axis=-1))
    image = nibabel.load("labels.nii")
    nibabel.Nifti1Image(image.dataobj, None).to_filename("nowhere.nii")
    write_image("cine.nii", np.diag([1.5, 1.5, 8]), rv_wall=False)
    cine = nibabel.load("cine.nii")
    nibabel.Nifti1Image(cine.dataobj, np.eye(4)).to_filename("flat.nii")
    for name, sform in ("ones.nii", np.eye(4)), ("mirror.nii", cine.affine * [[-1], [1], [1], [1]]):
        cine.header.set_qform(cine.affine, 1)
        cine.header.set_sform(sform, 1)
        nibabel.Nifti1Image(cine.dataobj, None, cine.header).to_filename(name)
    Path("cut.nii").write_bytes(Path("labels.nii").read_bytes()[:9000])
    write_surface("heart.vtp")
    write_surface("cm.vtp", unit=10)
    for command, cause in [
        ("labels.nii", "has the labels 1, 2, 3"),
        ("labels.nii --wall 2 --lv 7", "no label 7"),
        ("labels.nii --wall 2 --lv 2", "given twice"),
        ("labels.nii --wall 2 --lv 1 --rv 3", "--lv and --rv look swapped"),
        ("labels.nii --wall 3 --lv 2 --rv 1", "does not surround"),
        (f"labels.nii {LABELS} --unit m", "mm across"),
        (f"labels.nii {LABELS} --spacing 3", "lower --spacing"),
        (f"nowhere.nii {LABELS}", "may be mirrored"),
        (f"flat.nii {LABELS}", "slices' distance"),
        (f"ones.nii {LABELS}", "1.5, 1.5, 8 by its pixdim"),
        (f"mirror.nii {LABELS}", "mirror images"),
        ("cine.nii --wall 1 --lv 2 --rv 3", "check the labels"),
        (f"cut.nii {LABELS}", "can't be read as NIfTI"),
        (f"frames.nii {LABELS}", "one volume"),
        ("labels.nii --wall 2 --lv 3", "give --rv"),
        ("labels.nrrd", "as .nii"),
        ("scan.nii", "holds no labels"),
        ("solid.nii", "no cavity"),
        ("absent.nii", "no file"),
        ("labels.nii --wall 2 --lv 3 1", "two cavities"),
        ("cm.vtp", "give its --unit"),
        ("heart.vtp --lv 3", "--array"),
        ("heart.vtp --array class --lv 3 --rv 4 --base 2", "and an epicardium"),
        ("heart.vtp --array class --lv 3 --rv 1", "not surround the right"),
        ("heart.vtp --array class --lv 4 --rv 3 --base 1", "--lv and --rv look swapped"),
        ("heart.vtp --array class --lv 2 --rv 4 --base 1", "does not surround"),
    ]:
        heart(f"{command} --out case", 2)
        assert cause in capsys.readouterr().err, command
        assert not list(Path().glob("case")) + list(Path().glob(".adhex*"))


def write_stack(name, inner, turn, wall=6, shifts=None, rv=False, errors=0):
    """Rings with those inner radii, from the apex up, in slices of 10 mm."""
    x, y, z = np.meshgrid(*[np.arange(-45, 60, 1.5)] * 2, np.arange(len(inner)), indexing="ij")
    shift = np.zeros(len(inner)) if shifts is None else np.array(shifts)
    phases = np.random.default_rng(0).uniform(0, 7, len(inner))
    beyond = np.hypot(x - shift[z], y) - np.array(inner)[z]
    labels = np.where(beyond < wall, WALL, 0)
    labels[beyond < errors * np.sin(5 * np.arctan2(y, x) + phases[z])] = LV
    if rv:
        labels[(labels == 0) & (np.hypot(x - 16, y) < 14 + 3.5 * z)] = RV
    affine = np.eye(4)
    affine[:3] = np.column_stack([turn * [1.5, 1.5, 10], SHIFT - turn @ [45, 45, 0]])
    nibabel.Nifti1Image(labels.astype(np.uint8), affine).to_filename(name)


@pytest.mark.parametrize("inner", [[21, 22, 22, 22, 21, 18], [20, 22, 22, 22, 22, 20]])
def test_a_ventricle_that_is_open_at_both_ends_stands_upright(inner, capsys):
    turn = in_the_scanner()
    write_stack("both.nii", inner, turn, rv=True)
    heart(f"both.nii {LABELS} --spacing 1.5 --out both")
    assert sites("both", turn)[:, 2].min() > 28
    write_stack("lone.nii", inner, np.eye(3))
    lone = f"lone.nii --wall {WALL} --lv {LV} --spacing 1.5 --out lone"
    heart(lone, 2)
    assert "give --apex" in capsys.readouterr().err
    heart(f"{lone} --apex {' '.join(map(str, SHIFT))}")
    assert sites("lone", np.eye(3))[:, 2].min() > 28
    assert "the septum's side is a guess" in capsys.readouterr().out


@pytest.mark.parametrize("inner", [[24, 26, 27, 27, 27, 26, 25, 17], [23, 25, 25, 25, 25, 24, 14]])
def test_a_narrow_last_slice_is_not_taken_for_an_apex(inner, capsys):
    write_stack("neck.nii", inner, np.eye(3))
    heart(f"neck.nii --wall {WALL} --lv {LV} --spacing 1.5 --out neck", 2)
    assert "give --apex" in capsys.readouterr().err


@pytest.mark.parametrize("order", [1, -1])
def test_a_lone_ventricle_that_tapers_needs_no_apex(order):
    write_stack("lone.nii", [12, 17, 21, 24, 25, 26, 26, 23][::order], np.eye(3))
    heart(f"lone.nii --wall {WALL} --lv {LV} --spacing 1.5 --out lone")
    assert order * (sites("lone", np.eye(3))[:, 2].mean() - 35) > 0


@pytest.mark.parametrize(
    ("signs", "answer"), [((1, 1, 1), "no"), ((-1, -1, 1), "no"), ((-1, 1, 1), "yes")]
)
def test_a_lone_ventricle_has_its_septum_where_its_scanner_has_it(signs, answer):
    turn = np.diag(signs) @ in_the_scanner()
    write_image("lv.nii", 2 * np.eye(3), turn, rv=False)
    heart(f"lv.nii --wall {WALL} --lv {LV} --spacing 1.5 --mirrored {answer} --out case")
    septum, front, _ = sites("case", turn)
    assert septum[0] > 15 and front[1] > 10


@pytest.mark.parametrize(("labels", "wall"), [("", 6), (f"--wall {WALL} --lv {LV}", 2.5)])
def test_the_wall_stays_closed_between_shifted_slices(labels, wall):
    shifts = [0, 6, 0, -6, 0, 0]
    write_stack("stack.nii", [8, 16, 20, 22, 22, 22], TURN, wall, shifts)
    if not labels:
        image = nibabel.load("stack.nii")
        nibabel.Nifti1Image(1.0 * (image.get_fdata() == WALL), image.affine).to_filename(
            "stack.nii"
        )
    heart(f"stack.nii {labels} --spacing 1 --mirrored no --out case")
    x, y, z = read("case", "mask")[1].T
    turns = np.arctan2(y, x - np.interp(z, 10 * np.arange(6), shifts))
    assert np.histogram2d(z, turns, [20, 18], [(10, 50), (-np.pi, np.pi)])[0].min() > 5


def test_the_errors_of_contours_are_no_trabeculae(capsys):
    write_stack("drawn.nii", [10, 17, 21, 22, 22, 22], TURN, wall=8, errors=1.5)
    heart(f"drawn.nii --wall {WALL} --lv {LV} --mirrored no --out case")
    assert "trabeculae" not in capsys.readouterr().out


def test_labels_that_were_scaled_into_whole_numbers_are_labels():
    write_image("plain.nii", 2 * np.eye(3))
    image = nibabel.load("plain.nii")
    labels = np.array([0, 1, 2, 7.0])[np.asarray(image.dataobj)]
    nibabel.Nifti1Image(labels, image.affine, dtype=np.uint8).to_filename("scaled.nii")
    heart(f"plain.nii {LABELS} --spacing 1.5 --out plain")
    heart("scaled.nii --wall 2 --lv 7 --rv 1 --spacing 1.5 --out scaled")
    assert (read("plain", "depth")[0] == read("scaled", "depth")[0]).all()


def test_a_volumes_listed_faces_have_their_own_labels():
    """Only the endocardium and the base are listed, and one node is unused."""
    own = 2.0 * np.moveaxis(np.mgrid[-15:16, -15:16, -24:6], 0, -1)
    labels = labels_at(own + 1, rv=False)
    numbers = np.arange(labels.size).reshape(labels.shape)
    around, boxes, faces = np.array([(0, 0), (1, 0), (1, 1), (0, 1)]), [], []
    for at in np.argwhere(labels == WALL):
        boxes.append([numbers[tuple(at + np.r_[way, z])] for z in (0, 1) for way in around])
        for axis, side in np.ndindex(3, 2):
            beyond = at + (2 * side - 1) * np.eye(3, dtype=int)[axis]
            is_base = own[tuple(beyond)][2] + 1 >= TOP
            if is_base or labels[tuple(beyond)] == LV:
                corners = at + np.insert(around, axis, side, axis=1)
                faces.append((numbers[tuple(corners.T)], 1 if is_base else 3))
    cells = [*(corners for corners, _ in faces), *boxes]
    lines = ["# vtk DataFile Version 3.0\nheart\nASCII\nDATASET UNSTRUCTURED_GRID"]
    lines += [f"POINTS {labels.size} double", *(own.reshape(-1, 3) @ TURN.T + SHIFT).ravel()]
    lines += [f"CELLS {len(cells)} {sum(len(one) + 1 for one in cells)}"]
    lines += [number for one in cells for number in (len(one), *one)]
    lines += [f"CELL_TYPES {len(cells)}", *[9] * len(faces), *[12] * len(boxes)]
    lines += [f"CELL_DATA {len(cells)}\nSCALARS labels int 1\nLOOKUP_TABLE default"]
    lines += [*(label for _, label in faces), *[4] * len(boxes)]
    Path("heart.vtk").write_text("\n".join(map(str, lines)) + "\n")
    heart("heart.vtk --lv 3 --base 1 --spacing 1.3 --out case")
    assert np.quantile(errors_of_helix("case"), 0.9) < 15


def test_the_job_is_stable_at_the_longest_automatic_step(local):
    write_image("labels.nii", 2 * np.eye(3))
    heart(f"labels.nii {LABELS} --spacing 0.9 --out case")
    job = adhex.Job.load("case/job.toml")
    dt = 0.9 * job.check()["stability_limit"]
    job = job.replace(time={"duration": 150 * dt, "dt": dt, "trace_interval": dt})
    assert np.isfinite(local.run(job).activation(0)).sum() > 1000


def test_no_option_overrules_a_closed_apex(capsys):
    command = f"lv.nii --wall {WALL} --lv {LV} --spacing 1.5 --out case"
    write_stack("lv.nii", [-1, 14, 20, 22, 22, 22], np.eye(3))
    heart(f"{command} --apex {' '.join(map(str, SHIFT + np.array([0, 0, 60])))}", 2)
    assert "only opening" in capsys.readouterr().err
