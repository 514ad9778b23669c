"""Draws the README's picture from the folder of `./run demo --out FOLDER`."""

import argparse
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

EXTENT_MM = (0, 16, 0, 16)
PANELS = [
    ("recorded_0", "Recorded beat 1", "ms"),
    ("recorded_1", "Recorded beat 2", "ms"),
    ("true_sigma_l", "True conductivity", "S/m"),
    ("fit/sigma_l", "Fitted conductivity", "S/m"),
]


def draw(folder: Path, picture: Path) -> None:
    figure, row = plt.subplots(1, len(PANELS), figsize=(12, 2.7), layout="constrained")
    for axes, (name, title, unit) in zip(row, PANELS, strict=True):
        values = np.load(folder / f"{name}.npy")
        plane = values[:, :, values.shape[2] // 2].T
        if unit == "ms":
            image = axes.imshow(plane, "turbo", origin="lower", extent=EXTENT_MM)
            axes.contour(plane, 12, colors="black", linewidths=0.4, extent=EXTENT_MM)
        else:
            image = axes.imshow(plane, "magma", origin="lower", extent=EXTENT_MM, vmin=0, vmax=0.35)
        axes.set(title=title, xticks=[0, 8, 16], yticks=[0, 8, 16], xlabel="mm")
        figure.colorbar(image, label=unit)
    figure.savefig(picture, dpi=80, metadata={"Software": None})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    draw(parser.parse_args().folder, Path(__file__).parents[1] / "docs/demo.png")
