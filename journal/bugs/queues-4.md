# queues-4: `cluster up` overwrote a user's file named `threads` or `memory`

**Found** by a model, by reading, in a review of the client.

**How it showed.** `cluster up --dir D --threads 1` replaced the text of `D/threads`.

**Cause.** The sizes are kept in files of those names, and the folder may be the user's own.

**Fix.** The command refuses to replace a file that holds anything but a number.

**Test.** `test_cluster_up_overwrites_no_file_of_the_user`.

**Cost.** None.
