"""A plain mask that was made from a flipped image's voxels is turned by that image. A function
of that field, and a result's own job, must turn it too. The control's image is not flipped."""

import adhex
import nibabel
import numpy as np
from cases.clients.desk import CONTROL, SHAPE, STIMULUS, or_refused, scratch, verdict

faults = []
with scratch(), adhex.Cluster(threads=1) as local:
    tissue = np.ones(SHAPE, bool)
    tissue[12:, 6:] = False
    affine, voxels = np.diag([0.25, 0.25, 0.25, 1]), slice(None)
    if not CONTROL:  # Radiological order, as most scanners write it.
        affine[0, 0], affine[0, 3], voxels = -0.25, 0.25 * (SHAPE[0] - 1), slice(None, None, -1)
    nibabel.save(
        nibabel.Nifti1Image(np.where(tissue, 0.3, np.nan)[voxels].copy(), affine), "sigma.nii"
    )
    np.save("mask.npy", np.isfinite(nibabel.load("sigma.nii").get_fdata()))
    electrodes = np.array(
        [[1, 1, 0.5, 3], [2, 1, 0.5, 5], [2.5, 2, 0.5, 7], [4, 1, 0.5, 11], [2.2, 2.2, 0.2, 7]]
    )
    job = adhex.Job(
        {
            "kind": "gradient",
            "grid": {"mask": "mask.npy"},
            "time": {"dt": 0.05, "steps": 400},
            "tissue": {"sigma_l": "sigma.nii", "sigma_t": 0.1},
            "beat": [{"observed": electrodes, "stimulus": [STIMULUS]}],
        }
    )
    first = local.run(job)
    assert (np.isfinite(first.activation(0)) == tissue).all()

    def function():
        f = adhex.value_and_grad(job, ["sigma_l"], local)
        return f(f.pack(sigma_l=0.3))

    if (found := or_refused(function)) and abs(found[0] / first.loss - 1) > 1e-9:
        outside = np.count_nonzero(found[1].reshape(SHAPE)[~tissue])
        faults.append(
            f"at the job's own field the function's loss is {found[0]:.4f} and the job's "
            f"{first.loss:.4f}, with a gradient in {outside} cells that are no tissue"
        )
    derived = or_refused(lambda: local.run(first.job.replace(tissue={"sigma_l": 0.3})))
    if derived and abs(derived.loss / first.loss - 1) > 1e-9:
        faults.append(f"result.job.replace() with the same values gives {derived.loss:.4f}")
    if second := or_refused(lambda: local.run(job.replace(tissue={"sigma_l": 0.3}))):
        again = local.run(second.job)
        if again.digest != second.digest:
            faults.append(
                f"after job.replace(), run(result.job) has another digest: the loss is "
                f"{again.loss:.4f} for {second.loss:.4f}"
            )
verdict(faults, "the function and the derived jobs have the job's tissue")
