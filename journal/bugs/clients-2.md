# clients-2: a mapped input that was saved again changed a function and an old result's job

**Found by** a model that tested the clients.

**How it showed.** One function at one `x` gave 1.02 and then 7.40.

**Cause.** A read-only array was taken for one that never changes.

**Fix.** An array whose memory belongs to something else is hashed when a job takes it, and again after each use, save and pickling. A mapped file's size is checked before any read, which would else raise SIGBUS.

**Cost.** One more hash of such an array at each use.

**Left.** If the user's own mapping is cut short during a read, the program still gets SIGBUS, as NumPy would.

**Test.** `test_a_mapped_array_that_changes_is_refused` in `tests/python/test_one_meaning.py`; the case `python/mapped_input_changes_unnoticed`.
