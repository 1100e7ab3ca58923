# A returned zone's servers took no work

**Found by** a model that tested 0.6.0 (G803). Runs on separate machines had shown the false deaths, and the refusals while copies load.

**How it showed.** From 6 to 16 s after a zone's return, its servers routed 7% of the requests in place of a third. A new leader of the meta range in that zone recorded sound nodes as dead.

**Cause.** A team was passed over until half its servers had nearly all their copies, though one range had most of the reads. A node that had been cut off counted others' silence from the cut.

**Fix.** A team always takes its own zone's requests, and loads what is read at once. When the first of many nodes that fell silent together returns, the silence of the rest counts anew. [A zone's return](../a-zones-return.md) has the options and figures.

**The case** was right three times on `3a6e6c7f`, on six cores of a busy host, with its data in memory. After the return the zone routed 30, 32 and 30%, against 32, 39 and 33% in calm. The worst second from the return on had a p99 of 32, 28 and 54 ms, though the second run had one of 3.2 s before its cut. The control was right. Beside the third run, 0.6.0 routed 10% against 34%.

**Cost.** A server that lacks a cool range passes its reads on, which is one more hop. If only part of a lost zone returns, the repair of the rest waits up to `--dead-after` more, once.

**Tests.** `TestQuietNodesKeepTheirServersWhoeverHasLoaded`, `TestAServerThatRestsLoadsOnlyWhatIsReadAndThroughItsFeeder`, `TestNoServerLoadsFromAVoterThatIsOutOfTouch`, `TestVotersAreSparedTheReadsOfOtherSharesServersWhileAShareLoads`,
`TestNeitherSideOfAPartitionTakesTheOtherForDeadOnceSomeOfThatHasReturned`, `TestAZoneWhoseNodesAreHeardOfOneByOneKeepsItsTeam`.
