# remnants-13: on tmpfs, a function missed a write through `np.memmap`

**Found** by a model that read the fix of [plugs-7](plugs-7.md). 0.4.0 has it too.

**How it showed.** A function gave the loss 8.83 of its recording's old values, where the file's was 10.91.

**Cause.** A store through a mapping sets a file's times only if its page is clean, and tmpfs never cleans one.

**Fix.** For a function's files on tmpfs or ramfs, the watch also compares a checksum of the contents (`formats/file_watch`).

**Test.** `test_a_write_through_a_mapping_is_noticed_on_tmpfs`, and `python/function_misses_a_mapped_write_on_tmpfs`.

**Cost.** Each evaluation reads such files whole, a few times. Files on disks cost no more.

**Left.** By reading, an overlay whose upper layer is a tmpfs is not known as one.
