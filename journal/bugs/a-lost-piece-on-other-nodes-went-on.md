# A piece of a lost split went on, on other nodes

**Found by** a model that followed a lead about splits and leaps.

**How it showed.** On seven real nodes, one history split a range and moved the piece to other nodes. After a rollback, the other history split it too, and took 20 readings. When all ran again, every node counted the lost history's 10, for all the 35 s that were watched.

**Cause.** A piece has none of its parent's leaps, so nothing that shared the lost piece's keys could show it to be lost.

**Fix.** Lineages are compared too. A full list of leaps now also speaks of all leaps since its oldest.

**Tests.** `TestAPieceOfALostSplitStopsAfterItHasLeftItsParentsNodes` and `TestAFullListOfLeapsShowsWhichOfTheLaterOnesWereBypassed`.

**Cost.** A few more messages between replicas that descend from a leap.

**Open.** The lost piece still answered for 20 to 34 s. A full lineage does not show which splits it lacks. A lost merge has the range that went on deleted, on real nodes too.
The last two seem to need a split or a merge to record more when it is applied, which replicas of release 0.4.0 would not. That was not built.
