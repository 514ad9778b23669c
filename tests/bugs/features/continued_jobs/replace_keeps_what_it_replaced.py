"""An input that `replace` has displaced still gets the job refused, though the grid is stated in
full. The control builds each job anew."""

import adhex
import h5py
import numpy as np
from cases.files.probe import main
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth, write_image


def replaced(first, keys):
    return keys if CONTROL else adhex.Job(first).replace(**keys)


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0]
        grid = {"shape": list(SHAPE), "spacing": 0.25, "origin": [0, 0, 0]}
        with h5py.File("case.h5", "w") as file:
            file["lat"], file["other"] = times, times
            file["other"].attrs["units"] = "frames"
        for wrong, cure in (
            ("case.h5", "case.h5:lat"),
            ("case.h5:other", "case.h5:other:unit=ms"),
            ("mistyped.nii", write_image("lat.nii", times)),
        ):
            given = replaced(
                job({"observed": wrong}, grid=grid), job({"observed": cure}, grid=grid)
            )
            yield compare(f"{cure} in place of {wrong}", cluster, given, 0)

        # Another heart: a new mask and a new map, both upright, and a plain array.
        def heart(name, flipped, tissue):
            mask = write_image(f"{name}_mask.nii", np.ones(SHAPE), flipped=flipped)
            observed = write_image(f"{name}_lat.nii", times, flipped=flipped)
            return job({"observed": observed}, tissue, grid=grid | {"mask": mask})

        sigma = 0.3 + 0.05 * np.random.default_rng(0).random(SHAPE)
        second = heart("second", False, {"sigma_l": sigma})
        given = replaced(heart("first", True, {}), second)
        yield compare("the second heart", cluster, given, cluster.run(second).loss)


main("replace_keeps_what_it_replaced", findings())
