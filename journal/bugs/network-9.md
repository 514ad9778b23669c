# network-9: SIGTERM to all of `adhex run` lost the fit

- **Found by** a model, reviewing the network.
- **How it showed.** Signalled as Slurm and systemd do it, `run` wrote nothing and exited with 3.
- **Cause.** Its temporary nodes died of the signal, so nothing could end the fit.
- **Fix.** They ignore SIGINT, SIGTERM and SIGHUP. Their lifeline ends them, as before.
- **Test.** `test_a_fit_is_kept_though_its_nodes_get_the_signal_too`.
- **Cost.** A temporary node can be ended by itself only with SIGKILL.
