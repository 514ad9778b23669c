# clients-7: a program that ended beside a waiting daemon thread was aborted

- **Found by** a model, testing the clients.
- **How it showed.** SIGABRT at the end, with open files left empty.
- **Cause.** Python ends such a thread by unwinding its stack when it asks for the GIL, which it did in a destructor.
- **Fix.** The thread catches that unwinding and sleeps. An `atexit` hook would have been too early, since later hooks may still use the cluster. Once Python has ended, other threads stop before they next enter OpenSSL, HDF5 or the log, which the process is about to take down.
- **Test.** `test_a_program_ends_beside_a_waiting_daemon_thread`.
- **Cost.** None.
