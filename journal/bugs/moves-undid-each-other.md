# Moves for load, size and peers undid each other

**How it showed.** A tester, a model that wrote none of the code, saw small ranges move every few seconds on 18 nodes. In the independent check's `hubs` run,
about two voters a second moved for seven minutes, amid its faults.

| Tried | Result before the fix |
| --- | --- |
| 18 idle processes with eight small ranges, for 4 min | No move after the first 30 s. The tester's trace had merges by hand, which [chased the balancer](merge-by-hand-chased-the-balancer.md) |
| 1,500 idle clusters in the simulator | All came to rest |
| 19 processes under light, steady reads | At rest after 90 s |
| 200 simulated clusters under a steady load | Two made 57 and 60 moves in their fifth minute, back and forth between cells |

**Cause.** A move for size or peers must not crowd its target, but only the leader checked that, from gossip. Several ranges followed to one crew at once, and a move for load sent them back.

**Fix.** The target checks it too, against its own load and the claims that it has admitted. It keeps half the tolerance as a margin. Those two clusters then made 2 and 0 moves.
Without the margin they made 7 and 0, and one hot spot of `TestHotSpotIsSpreadWithinFiveSeconds` missed its limit, at 1.33 times the mean. With it, a few clusters make a late move or two, when noise opens some room.

**Test.** `TestMovesStopUnderASteadyLoadOnTwoCells`. The cycle was not shown on processes, and the `hubs` run was not repeated.

**Cost.** A range may stay across two cells for longer. A claim has one more field.
