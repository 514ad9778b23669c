# clients-8: a child that was forked beside a running call hung

- **Found by** a model, testing the clients.
- **How it showed.** With an HDF5 input, about one child in 13 hung.
- **Cause.** It inherited locks that other threads held: ours round HDF5 and the mappings, and those inside OpenSSL.
- **Fix.** A fork waits for one lock, which threads share round HDF5, OpenSSL, the log and the caches (`base/fork`). It favours those threads, so that one may wait for another. OpenSSL also takes a lock when a thread ends, so each thread takes its leave earlier, under ours. The C library's own locks, as in a lookup of a host's name, are not covered.
- **Test.** `test_children_that_are_forked_beside_running_calls_work`.
- **Cost.** A fork waits for a running HDF5 read, or for the hashing of a job's inputs. Each TLS call takes a shared lock.
