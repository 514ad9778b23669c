# delivery-3: the owner of `cluster.toml` could not revoke a user if its group was not theirs

**Found by** a model that tested the fixes of the client. No release had it.

**How it showed.** After `chown NAME`, `user revoke` exited with 1: "cannot keep the owner".

**Cause.** The fix of access-9 gives the new file the old one's owner and group, and an owner may not give a file to a group that they are not in.

**Fix.** The group may change if it has no rights of its own.

**Test.** `test_the_files_owner_revokes_though_its_group_is_anothers`; the case `access/owner_cannot_revoke`.
