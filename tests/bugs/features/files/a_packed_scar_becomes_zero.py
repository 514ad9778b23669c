"""A scar of 1e-6 S/m in an image that nibabel packs into int16, as it does under an MRI's header.
The least value is stored as the intercept's own, and is above 0. The control saves doubles."""

import adhex
import nibabel
import numpy as np
from cases.files.probe import main
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth, write_image


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        sigma = np.full(SHAPE, 0.3)
        sigma[15:18, 4:7] = 1e-6
        name = write_image("sigma.nii", sigma, "f8" if CONTROL else "i2")
        stored = nibabel.load(name).get_fdata()
        yield stored.min() > 0, f"nibabel reads the scar as {stored.min():.3g}"
        beat = {"observed": truth(cluster)[0]}
        right = cluster.run(job(beat, {"sigma_t": stored}, accept=["all"])).loss
        yield compare("the image", cluster, job(beat, {"sigma_t": name}, accept=["all"]), right)


main("a_packed_scar_becomes_zero", findings())
