# clients-9: a pool's workers waited for ever on a cluster whose program had ended

- **Found by** a model, testing the clients.
- **How it showed.** After SIGTERM to the program, its workers, its node and its folder stayed.
- **Cause.** Forked children kept the lifeline and the leader's listener open, and waited as for a lasting cluster.
- **Fix.** A forked child closes both (`ParentOnly`). A temporary cluster's file says `temporary = true`, and its clients give up once the leader's port refuses them.
- **Test.** `test_a_temporary_cluster_ends_with_its_program_and_says_so`.
- **Cost.** A key in a file that lives only as long as its cluster.
