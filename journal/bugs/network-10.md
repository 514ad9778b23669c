# network-10, reports-16 and operator-14: a few nodes hid a live cluster

- **Found by** a model, reviewing the network, and others that tried public bug reports and the operator's tools.
- **How it showed.** Commands failed if the first listed machines were off, if lookups of their names timed out, or if one ran an old release. A new node never joined if the first sixteen were retired.
- **Cause.** The client tried one node at a time, gave up after five, waited for each lookup, and took another version for a final answer. A node asked only sixteen.
- **Fix.** `os::Race` greets ever more nodes at once, with lookups on threads that can be left behind, and the request goes to the first that greets. A try has up to 32 nodes, and all listed ones have their turn before the client gives up. Another version is final only if most nodes of a try have it and none serves. A node seeks among all that are listed.
- **Test.** `Network.SilentNodesArePassedOverSideBySide`, `Network.ALookupThatNeverEndsHoldsNobodyUp`, `Routes.GiveEachOfManyNodesATurnAndTheKeeperEveryOne`, `test_a_client_passes_over_a_node_of_another_version`. The node's part is shown only by the finder's case, `new_node_asks_only_sixteen`.
- **Cost.** With hundreds of listed machines all silent, a command that has no `--timeout` takes minutes to give up.
