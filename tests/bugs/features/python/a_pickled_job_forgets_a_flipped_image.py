"""A job has a flipped image, and a plain array that is indexed as its voxels are. It goes through
pickle, as to a pool's worker, and `replace` gives it a new mask and a number for that image. The
plain array must still be read as before, or be doubted. The control does not pickle."""

import pickle

import adhex
import numpy as np
from cases.files.probe import main
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth, write_image


def findings():
    mask = np.ones(SHAPE)
    mask[16:, 8:] = 0
    sigma_t = np.where(mask, 0.04 + 0.004 * np.indices(SHAPE)[0], np.nan)
    smaller = np.zeros(SHAPE)
    smaller[:, :8] = 1
    write_image("mask.nii", mask)
    write_image("smaller.nii", smaller)
    write_image("sigma_l.nii", np.where(mask, 0.3, np.nan), flipped=True)
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0]
        beat = {"electrodes": np.array([[i / 4, 1, 0, times[i, 4, 0]] for i in range(10, 24)])}
        right = cluster.run(job(beat, {"sigma_t": sigma_t}, grid={"mask": "smaller.nii"})).loss
        tissue = {"sigma_l": "sigma_l.nii", "sigma_t": sigma_t[::-1]}
        given = adhex.Job(job(beat, tissue, grid={"mask": "mask.nii"}))
        given = given if CONTROL else pickle.loads(pickle.dumps(given))
        given = given.replace(grid={"mask": "smaller.nii"}, tissue={"sigma_l": 0.3})
        yield compare("the derived job", cluster, given, right, may_refuse=True)


main("a_pickled_job_forgets_a_flipped_image", findings())
