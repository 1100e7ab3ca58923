# Three wrong readings of a cluster's state

**Found by** models that wrote none of the code, by reading it or its logs.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A small cluster that had had over 16 nodes in its life batched its ranges, which slows writes. This was not measured | The count took in every node that had ever joined | Removed and displaced nodes do not count, as in gossip | `TestNodesThatHaveGoneDoNotMakeAClusterLarge` |
| While a wiped node waited to join, its peers warned that certificates were refused | Any TLS alert was taken for a refused certificate, and such a node ends the handshake with an internal error | That alert gives no warning | `TestAPeerThatHasYetToJoinIsNotBlamedOnCertificates` |
| A range that no node had room to repair showed only `2 of 3 voters are live` | The problem was worked out from its voters alone | It adds `no other node has room for a replica`, by the rule that placement uses | `TestARangeThatCannotBeRepairedForLackOfRoomSaysSo` |

**Cost.** A program that compares `shoal.ranges.problem` whole sees a longer text in that case.
