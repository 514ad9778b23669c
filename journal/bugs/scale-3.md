# scale-3 and judge-6: kept results swamped idle nodes, and repeats choked slow links

**Found** by a model, in a review of scale. Another model, testing, found judge-6.

**How it showed.** With 390,000 pieces, an idle node with `--memory 256MiB` took over a gigabyte, and was marked down. On links of 100 Mbit/s, five small jobs sent 1,653 MiB where 292 were needed, since whole pieces were sent again.

**Cause.** A survey asked about all pieces in one step, also while the last was open. A short poll overtook the long question or its answer, which was then sent again every 200 ms.

**Fix.** A survey goes round from a cursor (`store/lap`), with one batch of 512 open for checkpoints and one for the rest. A change of the layout moves the lap's end and not its cursor, so repair advances under steady changes. The store's messages stay in order on the wire. The listing is taken in slices, and lookups ask about 64 pieces at a time. With that the case took 209 MiB, but still 34 s of a core: tiny third copies were paced only by their bytes. Each now counts as 32 KiB. The index still takes about 300 bytes a piece, and up to 350 more while the piece waits for repair.

**Test.** `ManyPieces.AreAskedAboutAFewAtATimeHoweverOftenTheViewChanges`, `ManyPieces.AreAllRepairedThoughTheViewNeverRests`, `Network.OnlyAnotherChannelOvertakesALongMessageOfTheStore`, and the cases `kept_pieces_swamp_the_nodes` and `repeats_choke_the_store`.

**Cost.** A short message of the store may wait behind pieces for the same peer. A node makes at most 512 third copies a second.
