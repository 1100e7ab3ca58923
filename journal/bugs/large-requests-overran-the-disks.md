# Large requests of texts still took every disk to its last byte

**How it showed.** Three clients each posted 21 MB of one device's texts to nodes with disks of 600 MiB. In three of five runs a node stopped for good, and in two all did, with no fault.
A tester, a model that wrote none of the code, found it in [the earlier fix](texts-overran-a-full-disk.md).

**Causes.** Each staged request was weighed alone, so several passed on the same room. Three times its weight left out the range's log, the Stages, and half of the undo. The room that gossip reported left out unsaved rows.

**Fix.** A leader counts the staged requests that it has let in, until 10 s after their last command, and earlier ones go first. Each needs seven times its weight. Unsaved rows count as taken.
In four runs of the same load, two with a range for each client, no node stopped, and at least 270 MiB was free at every sample.

**Tests.** `TestLargeRequestsDoNotAllCountOnTheSameRoom`, `TestStagedRequestsDoNotCountOnTheSameRoom`.

**Cost.** Large requests get `53100` sooner: on those disks, about one of 21 MB is taken every 10 s.

**An untrue message.** Another tester showed that such a refusal said that the disks "take no new data", while smaller writes were saved. It now blames the request's size,
unless the disks are full for all writes (`TestALargeRequestNeedsRoomForAllOfIt`).

**What is left.** Leaders on different nodes see each other's requests only through gossip, and the margin of seven must cover that. A node whose disk does run out still needs an operator to free some.
