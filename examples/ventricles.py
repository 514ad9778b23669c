"""Finds a planted scar in the mean human ventricles of KIT-IBT/Cobiveco, from three noisy beats."""

from pathlib import Path

import nibabel
import numpy as np
from numpy.typing import NDArray
from scar import ball, find_scar
from scipy import ndimage, spatial
from workshop import Array, Workshop, arguments, existing_file

SCAR_RADIUS_MM = 10.0


def positions(image: nibabel.Nifti1Image, chosen: NDArray[np.bool_]) -> Array:
    """Where the chosen voxels are, in mm."""
    return np.asarray(np.argwhere(chosen) @ image.affine[:3, :3].T + image.affine[:3, 3])


def nearest_fibres(path: Path, mask: nibabel.Nifti1Image, tissue: NDArray[np.bool_]) -> Array:
    """Each tissue cell takes the nearest fibre of an image on another grid."""
    image = nibabel.Nifti1Image.from_filename(path)
    vectors = image.get_fdata().reshape(*image.shape[:3], 3)
    given = np.linalg.norm(vectors, axis=-1) > 0
    _, nearest = spatial.KDTree(positions(image, given)).query(positions(mask, tissue))
    fibres = np.zeros((*tissue.shape, 3))
    fibres[tissue] = vectors[given][nearest]
    return fibres


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("mask", type=existing_file, help="a NIfTI mask at 0.5 mm")
    parser.add_argument("fibres", type=existing_file, help="a NIfTI image of fibres")
    options = parser.parse_args()
    shop = Workshop("ventricles", options)
    mask = nibabel.Nifti1Image.from_filename(options.mask)
    mask.to_filename(shop.folder / "mask.nii.gz")
    tissue = mask.get_fdata() != 0
    shop.save("fibres", nearest_fibres(options.fibres, mask, tissue))

    thickest = tuple(map(int, ndimage.maximum_position(ndimage.distance_transform_edt(tissue))))
    find_scar(shop, ball(tissue.shape, thickest, SCAR_RADIUS_MM / shop.job["grid"]["spacing"]))


if __name__ == "__main__":
    main()
