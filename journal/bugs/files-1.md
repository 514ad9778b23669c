# files-1: an input that was saved again during a run gave a mixed result, or SIGBUS

**Found by** a model that reviewed the readers.

**How it showed.** After `np.save` over an input the result was of neither array. After a rename, `job.json` had the new file's hash beside the old file's result.

**Cause.** The live file was mapped, and hashed later by its name.

**Fix.** `FileWatch` compares each file's inode, size and times before its first read and after its last, the hash included. A fault in one of our mappings gives zeros and is counted, and the watch then refuses the job. Other faults go to the earlier handler.

**Cost.** A `chmod` or a new hard link during the read refuses the job too. Leaving out the inode's time would miss a file that was moved away and back.

**Test.** `ChangedFile.*` in `tests/unit/formats`; the case `files/changed_input`.
