# access-9 = reports-15: a confirmed revocation could miss the file

- **Found by** a model, reviewing access, and another trying other projects' public bug reports.
- **How it showed.** Of two `user revoke` at once, one was lost. Through a symbolic link, the link was replaced.
- **Cause.** The file was read and replaced with no lock, under the name as given.
- **Fix.** `os::edit_file` resolves the path, locks the file, and keeps its owner and mode. `cluster add-node` uses it too, and `cluster init` no longer replaces a `client.toml`.
- **Test.** `test_revocations_at_once_and_through_a_link_all_reach_the_file`.
- **Cost.** Someone who may not give the new file its old owner can't edit it.
