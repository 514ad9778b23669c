# readers-9: a large plain HDF5 array beside a flipped image was refused

**Found by** a model that tested the fixes of the readers. No release had it.

**How it showed.** An array with the mask's 180^3 voxels was "larger than the grid's".

**Cause.** files-13's limit allowed only for the grid's shape.

**Fix.** It also allows for each turned image that has been read.

**Left.** By reading, a plain array whose key comes before the image's is still refused. Saving it as `.npy` or NIfTI mends that.

**Test.** The quick case `files/fine_hdf5_is_refused`.
