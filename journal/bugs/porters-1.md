# porters-1: the first machines' addresses started a second cluster

**Found** by a model that worked as a tester. 0.4.0 has it too.

**How it showed.** All listed machines were replaced under their old names, and later added again with empty disks. They made new records, and users reached them first. `result 1` gave another job's arrays, and nothing warned.

**Cause.** An empty folder takes the name that is listed for its machine, and a first start asks only listed addresses. The real nodes were in the DNS name, but had the same names, so the two sides never met.

**Fix.** Before a listed keeper starts at its listed address with no records, it greets every other address in the DNS name or the archive. If a node of its name answers, it draws a new name. If it was given its name, it says so and waits (see [ushers-3](ushers-3.md)). Only certificates are read, so the running cluster needs no quorum.

**Tests.** `test_a_listed_address_starts_no_second_cluster`, and `keepers/listed_addresses_start_a_second_cluster`.

**Cost.** Such a start takes one greeting for each address, and 2 s more if one is silent. `status` does not show a node that waits so.

**Limits.** With no `dns` and no archive, or while the namesakes are all off or cut off, nothing leads from the old addresses to the cluster. That is the fork that the manual describes.
