# plugs-7: a function missed a write through `np.memmap`

**Found** by a model working as a tester.

**How it showed.** A function kept giving the loss of the file's old values.

**Cause.** A file is watched by its size and times. Linux does not set them for a store to a page that is already dirty.

**Fix.** A function syncs each file before it reads it, so the next store sets its time.

**Test.** `test_a_write_through_a_mapping_is_noticed`.

**Cost.** Making a function waits until its input files are on the disk.

**Since.** tmpfs never cleans a page: see [remnants-13](remnants-13.md).
