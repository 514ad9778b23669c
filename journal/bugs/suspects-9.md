# suspects-9: nodes at listed addresses under other names never formed a cluster

**Found** by a model that tested a review's suspicions.

**How it showed.** Three nodes were started with `--name HOST`, though they were listed as `HOST-PORT`. All ran, and no leader was ever found.

**Cause.** An unlisted name was taken for a further machine, which waits for the listed keepers.

**Fix.** A later machine may rightly get a listed address. So a node with a new folder, an unlisted name and a listed address first asks for a leader. If there is none, it exits with 2 and gives the listed name, before it has claimed the folder.

**Tests.** `test_a_stranger_takes_a_listed_address_only_in_a_running_cluster`, and `nodes/misnamed_nodes_wait_for_ever`.

**Cost.** Such a later machine must be started again if its very first start falls in an outage of the whole cluster.
