# suspects-6: a flipped bit in an HDF5 input crashed the reader, or made it loop

**Found** by a model that worked as a tester.

**How it showed.** Of 56 flips at the start of a file's global heap, 6 gave SIGSEGV and 2 never ended.

**Cause.** HDF5 1.10 trusts the sizes in that heap, which has no checksum.

**Fix.** Before any string or list of variable length is read, `formats/arrays/hdf5_heap` fetches its stored link through a conversion that changes nothing. It walks that heap, and requires the object to have the link's length. Otherwise the file is refused as damaged. Before, a text that the library could not read counted as absent, even a unit.

**Test.** `test_a_damaged_hdf5_heap_is_refused`, and `files/changed_byte_crashes_the_hdf5_reader`.

**Cost.** A heap is walked once for each such attribute.

**Left.** Only the global heaps are checked. Damage to HDF5's other structures is still the library's to notice.
