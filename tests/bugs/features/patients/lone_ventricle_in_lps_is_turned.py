"""The closed surface of a lone left ventricle lies as usual in LPS, the frame of DICOM and ITK.

Its septal site must lie on the septum and V1 in front of it, as they do in RAS, and as they do in
LPS beside a right ventricle. Or the mesh is refused until its frame is given. The control has it in
RAS."""

import numpy as np
import vtk
from cases.patient import kit
from vtk.util import numpy_support

FRAME = np.eye(3) if kit.CONTROL else np.diag([-1.0, -1, 1])


def save_surface(file):
    x, y, z = np.meshgrid(*[np.arange(-84, 42, 1.5)] * 3, indexing="ij")
    image = vtk.vtkImageData()
    image.SetDimensions(x.shape)
    wall = kit.ndimage.gaussian_filter(1.0 * (kit.ellipsoids()(x, y, z) == kit.WALL), 0.7)
    image.GetPointData().SetScalars(numpy_support.numpy_to_vtk(wall.ravel("F"), deep=True))
    contour = vtk.vtkFlyingEdges3D()
    contour.SetInputData(image)
    contour.SetValue(0, 0.5)
    contour.ComputeNormalsOff()
    contour.ComputeScalarsOff()
    contour.Update()
    points = numpy_support.vtk_to_numpy(contour.GetOutput().GetPoints().GetData())
    points[:] = (1.5 * points - 84) @ (FRAME @ kit.LIE).T
    writer = vtk.vtkXMLPolyDataWriter()
    writer.SetInputData(contour.GetOutput())
    writer.SetFileName(file)
    writer.Write()


with kit.scratch():
    save_surface("wall.vtp")
    code, said = kit.command("heart", "wall.vtp", "--spacing", 1.4, "--out", "case")
    if code:
        assert not kit.CONTROL, said
        kit.verdict("patient-2", False, f"refused: {said}")
    case = kit.Case("case", FRAME)
    x, y, _ = case.sites()[0]
    degrees = abs(np.degrees(np.arctan2(y, x)))
    v1, left_leg = (case.electrodes()[[3, 2]] - case.places.mean(axis=0)) @ kit.LIE.T
    kit.verdict(
        "patient-2",
        degrees > 40 or v1[1] < 20 or left_leg[2] > -40,
        f"exit 0; the septal site is {degrees:.0f} degrees from the septum; V1 lies {v1[1]:.0f} mm "
        f"in front of the heart, "
        f"and the left leg {-left_leg[2]:.0f} mm below it",
    )
