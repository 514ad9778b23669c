# reports-2 and access-8: lost output ended the work, or went unnoticed

- **Found by** a model, trying other projects' public bug reports (reports-2), and another that reviewed access (access-8).
- **How it showed.** `adhex run ... 2>&1 | head` died of SIGPIPE with its fit. With stdout on a full disk, commands exited with 0. With stdout closed, a socket took its number.
- **Cause.** SIGPIPE was ignored only after another signal, nobody looked at the state of stdout, and nothing filled descriptors 0 to 2.
- **Fix.** Every command fills closed descriptors and ignores SIGPIPE and SIGXFSZ from the start. Printing never throws. A command whose stdout failed finishes its work, and exits with 1. `results` ends at its first lost line, since it may follow for ever.
- **Test.** `test_a_fit_outlives_the_reader_of_its_progress` and `test_lost_output_is_a_failure_but_loses_no_result`.
- **Cost.** `adhex status | head -1` may now print a complaint, where it died silently.
