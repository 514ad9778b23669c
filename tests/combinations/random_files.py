"""Seeded choices, and input files in a random format and layout."""

from pathlib import Path
from typing import Any

import h5py
import nibabel
import numpy as np
import scipy.io
from numpy_mesh import Array, Mesh


class Dice(np.random.Generator):
    def pick(self, *choices: Any) -> Any:
        return choices[self.integers(len(choices))]

    def maybe(self, chance: float) -> bool:
        return self.random() < chance

    def some(self, names: list[str]) -> list[str]:
        return [str(name) for name in self.permutation(names)[: self.pick(1, 2, 3, 4)]]


class Files:
    """Each method writes one file, and returns what a job calls it."""

    def __init__(self, folder: Path, dice: Dice, mesh: Mesh) -> None:
        self.folder, self.dice, self.mesh = folder, dice, mesh
        self.images = dice.maybe(0.25)
        self.count = 0

    def new_path(self, suffix: str) -> Path:
        self.count += 1
        return self.folder / f"input{self.count}.{suffix}"

    def junk_outside(self, values: Array) -> Array:
        values = values.copy()
        values[~self.mesh.live] = self.dice.pick(np.nan, 0, -1e30)
        return values

    def field(self, values: Array) -> str:
        values = values.reshape(self.mesh.shape + values.shape[1:])
        if self.images:
            return self.image(values)
        return self.array(values.squeeze() if self.dice.maybe(0.5) else values, text=False)

    def image(self, values: Array) -> str:
        """With its axes flipped and permuted."""
        affine = np.diag([*self.mesh.h, 1.0])
        affine[:3, 3] = self.mesh.origin
        for axis in np.flatnonzero(self.dice.random(3) < 0.3):
            affine[:, 3] += affine[:, axis] * (values.shape[axis] - 1)
            affine[:, axis] *= -1
            values = np.flip(values, axis)
        order = self.dice.permutation(3).tolist()
        values = values.transpose(order + [3] * (values.ndim - 3))
        path = self.new_path(self.dice.pick("nii", "nii.gz"))
        nibabel.save(nibabel.Nifti1Image(values, affine[:, [*order, 3]]), path)
        return path.name

    def array(self, values: Array, text: bool = True) -> str:
        tables = ["csv"] if text and values.ndim == 2 else []
        path = self.new_path(self.dice.pick("npy", "npz", "h5", "mat", *tables))
        match path.suffix:
            case ".npy":
                dtype = values.dtype.newbyteorder(self.dice.pick("<", ">"))
                np.save(path, values.astype(dtype, self.dice.pick("C", "F")))
            case ".npz":
                np.savez_compressed(path, other=np.eye(5), x=values)
                return f"{path.name}:x"
            case ".h5":
                with h5py.File(path, "w") as file:
                    file.create_dataset("x", data=values, compression=self.dice.pick(None, "gzip"))
            case ".mat":
                scipy.io.savemat(path, {"x": values})
            case _:
                np.savetxt(path, values, delimiter=self.dice.pick(",", ";", "\t", " "))
        return path.name
