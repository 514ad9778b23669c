# nurses-5: misnamed nodes with no --address waited for ever

**Found** by a model that tested the fixes for sick machines.

**How it showed.** As [suspects-9](suspects-9.md), but each node found its machine's address itself.

**Cause.** Only a given address was compared with the listed ones.

**Fix.** A found one is compared too.

**Tests.** `test_a_stranger_is_refused_at_a_listed_address_that_it_found_itself`, and `nodes/misnamed_nodes_without_an_address_wait`.

**Cost.** As for suspects-9.
