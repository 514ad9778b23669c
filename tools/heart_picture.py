"""Draws the README's picture: a heart that was fitted to its ECG, and a predicted paced beat.

Follow docs/ecg-to-prediction.md without its `sed` line, and give this its folder `patient`.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import LightSource, Normalize
from mpl_toolkits.mplot3d.art3d import Poly3DCollection
from numpy.typing import NDArray
from scipy import ndimage
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkFiltersCore import vtkFlyingEdges3D

Array = NDArray[np.float64]

LEADS = ["I", "II", "V1", "V2", "V3", "V4", "V5", "V6"]
ZOOM = 4
"""The surface is drawn this many times as finely as the grid."""
ISOCHRONE_MS = 3
SHOWN_MS = 45
BLUE = "#1f5fbf"


def surface(inside: Array) -> tuple[Array, NDArray[np.int64]]:
    """The corners and the triangles of a smoothed mask, in cells."""
    fine = ndimage.zoom(ndimage.gaussian_filter(inside, 0.9), ZOOM, order=3)
    image = vtkImageData()
    image.SetDimensions(*fine.shape)
    image.GetPointData().SetScalars(numpy_to_vtk(fine.ravel("F"), deep=True))
    contour = vtkFlyingEdges3D()
    contour.SetInputData(image)
    contour.SetValue(0, 0.45)
    contour.Update()
    corners = vtk_to_numpy(contour.GetOutput().GetPoints().GetData())
    triangles = vtk_to_numpy(contour.GetOutput().GetPolys().GetConnectivityArray()).reshape(-1, 3)
    return corners * (np.array(inside.shape) - 1) / (np.array(fine.shape) - 1), triangles


def draw_heart(axes: Any, times: Array, title: str) -> None:
    outside = np.isnan(times)
    times = times - np.nanmin(times)
    nearest = ndimage.distance_transform_edt(outside, return_distances=False, return_indices=True)
    corners, triangles = surface(1.0 - outside)
    faces = corners[triangles]
    filled = ndimage.gaussian_filter(times[tuple(nearest)], 0.7)
    shown = ndimage.map_coordinates(filled, faces.mean(axis=1).T, order=1)
    scale = plt.cm.ScalarMappable(Normalize(0, np.nanmax(times)), "turbo_r")
    colours = scale.to_rgba((shown // ISOCHRONE_MS + 0.5) * ISOCHRONE_MS)
    light = LightSource(azdeg=200, altdeg=40)
    style = {"facecolors": colours, "shade": True, "lightsource": light, "antialiased": False}
    axes.add_collection3d(Poly3DCollection(faces, **style))
    axes.auto_scale_xyz(*corners.T)
    axes.set_box_aspect(np.ptp(corners, axis=0), zoom=1.3)
    axes.view_init(elev=42, azim=-78)
    axes.set_axis_off()
    axes.set_title(title)
    bar = axes.inset_axes([0.15, 0.06, 0.7, 0.04])
    plt.colorbar(scale, bar, orientation="horizontal", label="activation time, ms")


def read_leads(folder: Path, name: str, beat: dict[str, Any]) -> Array:
    """The drawn leads of a result's array, with the gains that the fit found for `beat`."""
    names = json.loads((folder / "result.json").read_text())["leads"]
    gains = [beat["signal_gain"] * (beat["chest_gain"] if "V" in lead else 1) for lead in LEADS]
    signals = np.load(folder / f"{name}.npy")[[names.index(lead) for lead in LEADS], :SHOWN_MS]
    return np.asarray(signals * np.array(gains)[:, None])


def lay_out(axes: Axes, low: Array, high: Array, title: str) -> tuple[Array, Array]:
    """Puts the leads in two columns, with room for their extremes. Returns times and baselines."""
    tops, bottoms = high.max(axis=1).reshape(2, -1), low.min(axis=1).reshape(2, -1)
    tops, bottoms = tops.max(axis=0) + 0.3, bottoms.min(axis=0)
    rows = np.cumsum(bottoms - tops) - bottoms
    baselines = np.tile(rows, 2)[:, None]
    times = np.repeat([0, 1.3 * SHOWN_MS], len(rows))[:, None] + np.arange(SHOWN_MS)
    for lead, start, baseline in zip(LEADS, times[:, 0], baselines[:, 0], strict=True):
        axes.text(start - 2, baseline, lead, ha="right", va="center", fontsize=9)
    corner = rows[-1] + bottoms[-1] - 1.3
    axes.plot([0, 0, 20], [corner + 1, corner, corner], color="black", linewidth=0.8)
    axes.text(23, corner, "20 ms, 1 mV", fontsize=8)
    axes.set_axis_off()
    axes.set_title(title)
    return times, baselines


def draw_fit(axes: Axes, case: Path, beat: dict[str, Any]) -> None:
    fitted = read_leads(case / "fit", "signals_0", beat)
    table = np.loadtxt(case / "beat.csv", delimiter=",", skiprows=1)
    clock = np.arange(fitted.shape[1]) + beat["signal_offset"]
    recorded = np.array([np.interp(clock, table[:, 0], lead) for lead in table.T[1:]])
    times, baselines = lay_out(axes, recorded, recorded, "Its ECG (grey), and the fit (blue)")
    axes.plot(times.T, (recorded + baselines).T, color="0.65", linewidth=2.5)
    axes.plot(times.T, (fitted + baselines).T, color=BLUE, linewidth=1)


def draw_prediction(axes: Axes, paced: Path, beat: dict[str, Any]) -> None:
    own, low, high = (read_leads(paced, f"signals_0{end}", beat) for end in ("", "_low", "_high"))
    times, baselines = lay_out(axes, low, high, "Its ECG, with the 90% interval")
    for band in zip(times, low + baselines, high + baselines, strict=True):
        axes.fill_between(*band, color=BLUE, alpha=0.25, linewidth=0)
    axes.plot(times.T, (own + baselines).T, color=BLUE, linewidth=1)


def draw(folder: Path, picture: Path) -> None:
    case, paced = folder / "case", folder / "paced"
    beat = json.loads((case / "fit/result.json").read_text())["beats"][0]
    figure = plt.figure(figsize=(13, 3.8), layout="constrained")
    fitted, predicted = (figure.add_subplot(1, 4, place, projection="3d") for place in (1, 3))
    draw_heart(fitted, np.load(case / "fit/activation_0.npy"), "A made-up heart, as fitted")
    draw_fit(figure.add_subplot(1, 4, 2), case, beat)
    draw_heart(predicted, np.load(paced / "activation_0.npy"), "A predicted paced beat")
    draw_prediction(figure.add_subplot(1, 4, 4), paced, beat)
    figure.savefig(picture, dpi=100, bbox_inches="tight", metadata={"Software": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    draw(parser.parse_args().folder, Path(__file__).parents[1] / "docs/heart.png")
