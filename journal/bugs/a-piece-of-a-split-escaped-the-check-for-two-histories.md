# A piece of a split escaped the check for two histories

**Found by** a model that tested the core.

**How it showed.** With a split in each history, the returning node's piece joined the other history's group, and answers mixed the two. If the node had been replaced, it deleted the piece.

**Cause.** Both histories gave out the same range id, and a leap was compared only with the replica of its own range. Generations were compared across histories, so either could end the other's replicas.

**Fix.** The meta range skips range ids after a leap. A replica stops if a leap has taken the place of a split that it descends from. News and snapshots of a lost history are ignored, and answered with the leap. Having a piece inherit its parent's term was rejected: read replicas would take every split for a recovery.

**Tests.** `TestAPieceOfALostSplitStopsAndEndsNoOther`.

**Cost.** A stopped replica is sent a state for each of its probes.
