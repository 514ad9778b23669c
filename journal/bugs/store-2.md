# store-2: the scrub read the page cache

**Found** by a model, testing the store.

**How it showed.** A bit that flipped on the disk under a small cached file was never noticed. Three such flips lost a result.

**Cause.** Files under 256 KiB stay cached, and the scrub's own reads kept them so.

**Fix.** `Disk::evict` drops a file's pages before every read that vouches for a copy: the scrub, the check of an offered piece (so also before a surplus copy goes), a read-back, the second read after a bad checksum, and the self-check. A submission's check of small inputs may still come from the cache.

**Test.** `Copies.TheScrubLooksPastTheCache`, `Copies.ASurplusOneDoesNotGoOnTheWordOfCaches`, `DataFolder.AnEvictedFileIsReadFromTheDisk`, and the case `scrub_reads_the_page_cache`. The simulator's disks now have a cache that hides half of all damage.

**Cost.** Up to 20 real reads a second on each disk.
