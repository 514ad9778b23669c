"""Closed surfaces, as a lab's segmentation would give them."""

from typing import Any

from vtkmodules.util.numpy_support import numpy_to_vtk
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkFiltersCore import vtkContourFilter
from vtkmodules.vtkIOXML import vtkXMLPolyDataWriter


def write_surface(depth: Any, spacing: float, file: str) -> None:
    """Around the positive values of an array whose first cell is at the origin."""
    image, contour, writer = vtkImageData(), vtkContourFilter(), vtkXMLPolyDataWriter()
    image.SetDimensions(*depth.shape)
    image.SetSpacing(spacing, spacing, spacing)
    image.GetPointData().SetScalars(numpy_to_vtk(depth.ravel("F"), deep=True))
    contour.SetInputData(image)
    contour.SetValue(0, 1e-4)
    contour.ComputeScalarsOff()
    writer.SetInputConnection(contour.GetOutputPort())
    writer.SetFileName(file)
    writer.Write()
