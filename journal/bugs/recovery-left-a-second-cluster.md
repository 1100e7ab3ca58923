# After a recovery, nodes that no survivor had heard of went on as a second cluster

**How it showed.** Nodes 4 to 6 joined while node 3 was stopped. All but 3 lost power, and the cluster was recovered from 3, which refused to hear of nodes 4 to 6.
When those came back they were ready, and answered without the writes made since. Their ids were also given to new nodes. A tester (a model that wrote none of the code) found it.

**Cause.** A node admitted every id that its view did not mark as removed. It also believed any peer that called it removed, and any older process with its id.

**Fix.** A revival of the meta range starts an *era*, and a node records the era in which it joined. A view lists every member that joined before its own era,
so a folder of an earlier era that it does not list is of the lost history, whatever its id. Both ends of a handshake check that, and so does each open connection when the era changes.

- A lost node stops when it dials a recovered one. If it is dialled, it sees the newer era and dials back.
- Word of being removed counts only from a node of the same era or a later one, and only a process with the same folder is a twin.
- The lost nodes are removed within the revival, with any that only the meta range's log knew of. Every survivor saves that view before any data is revived.
- `--lost` takes ids that no survivor knows, if the meta range is being revived. No id up to the highest that is named, or that a survivor's ranges or keepers mention, is given out again.
- The keepers' epoch leaps too, since a member that is restored from an old copy could pass on the lost history's keepers.
- An era is at least the time of its recovery in microseconds. A count would not do: copies from before one recovery can be recovered again.

**What has no fix.** Lost nodes that hold majorities, and that exchange no message with a recovered node, go on serving. They see the same messages
in two runs: one in which node 3 is only down, and one in which it has been recovered from. In the first they must serve, since a cluster outlasts the loss of
one node. So they serve in the second. That includes the moments between their start and their first contact. Only the operator can tell the two runs apart, and `shoal recover` says so.

**Tests.** `recovery`: `TestANodeThatNoSurvivorHeardOfIsShutOut`, `TestANodeThatNoSurvivorHeardOfMayBeNamedAsLost`, `TestALostHistoryThatRemovedTheSurvivorCannotEvictIt`,
`TestARestoreOfEveryNodeShutsOutThoseThatJoinedLater`. `transport`: `TestANodeOfALostHistoryStopsWhenItIsDialledAndStopsNobody`, `TestARecoveryEndsTheConnectionsOfALostHistory`.

**Cost.** The handshake, the view and the identity file gain fields, which older files lack and read as era 0. A mistyped id, up to 4,096 past the last, is no longer refused
while the meta range lacks a majority, and leaves removed nodes in `shoal.nodes`. A recovery by an earlier release started no era.

**Expected to fail.** `TestALostMajorityThatMeetsNoRecoveredNodeTakesNoWrites`.

**Checked again.** The reason holds. A lease would not help, as the lost majority can renew it among itself.

**A witness was considered.** A recovery could leave word in the bucket, at which lost nodes stop. But most clusters have no bucket, and writes go on while it is silent.
Worse, a clone that is recovered from one copied folder would leave the same word, and so stop its healthy original.

**Narrowed.** Lost nodes that were [only paused](a-paused-majority-took-writes-after-a-recovery.md) now ask a survivor before they acknowledge a write.
