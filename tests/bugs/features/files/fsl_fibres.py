"""FSL's vectors are along the voxels' axes only if the affine's determinant is negative. Otherwise
their first component has the other sign. The manual says `:axes=voxel` for both."""

import nibabel
import numpy as np
from cases.files.probe import PACE, Run, control, main, right_or_refused, sheet


def findings():
    x, y, _ = 0.25 * np.indices((41, 41, 8)) - 5
    ring = abs(np.hypot(x, y) - 3.5) < 1.1
    world = np.stack([-y, x, 0 * x], -1) * ring[..., None]
    upright, mirrored = np.diag([0.25, 0.25, 0.25, 1]), np.diag([-0.25, 0.25, 0.25, 1])
    mirrored[0, 3] = 10
    for name, values, affine in (
        ("ring", ring.astype("u1"), upright),
        ("world", world, upright),
        ("las", world[::-1] * [-1, 1, 1], mirrored),
        ("ras", world * [-1, 1, 1], upright),
    ):
        nibabel.save(nibabel.Nifti1Image(values, affine), f"{name}.nii")

    def job(fibres):
        return sheet(
            duration=80.0,
            grid={"mask": "ring.nii"},
            tissue={"sigma_l": 0.3, "sigma_t": 0.06, "fibres": fibres},
            beat=[{"stimulus": [{"center": [1.5, 5, 1], "radius": 1.5} | PACE]}],
        )

    def last(run):
        return np.nanmax(run["activation_0"])

    right = last(control(job("world.nii")))
    # Fibres that do lie along the voxels' axes must not be mirrored in their turn.
    run = Run(job("world.nii:axes=voxel"))
    yield right_or_refused("along the voxels' axes, last ms", run, last, right, 1e-6, "orientation")
    # A doubt is a cure, and so is an option of its own.
    axes = "FSL" if Run(job("las.nii:axes=FSL"), command="check").code == 0 else "voxel"
    for stored, cause in ("las", "^$"), ("ras", "orientation"):
        run = Run(job(f"{stored}.nii:axes={axes}"))
        yield right_or_refused(
            f"stored as {stored.upper()}, last ms", run, last, right, 1e-6, cause
        )


main("fsl_fibres", findings())
