# audit-1 = core-1 = store-4: a download waited for ever for a piece that was freed

- **Found by** a model, checking a record of clients' requests against the promises, and two others that tested the core and the store.
- **How it showed.** With any node down, a preview or `jax.grad` hung if the job moved on during the download.
- **Cause.** A piece counts as lost only if every member answers, and the client read the record again only after that answer.
- **Fix.** When a piece is unreachable, the client reads the job's record again, at most once a second. It begins anew if the record names other items, and fails if the job is gone. A preview whose pieces are lost while its record stays is now an error too, where it was fetched again without end.
- **Test.** `test_a_download_whose_pieces_are_freed_ends_though_a_node_is_down`.
- **Cost.** A call to the leader each second while a download waits.
