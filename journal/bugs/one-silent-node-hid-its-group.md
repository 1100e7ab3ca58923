# One silent node made a large cluster look lost

**Found by** a tester, a model that wrote none of the code, by reading. It was then shown on 36 processes.

**How it showed.** With one node paused, `shoal.ranges` said of all 15 ranges `no majority: 0 of 3 voters are live`, for as long as gossip did not suspect that node. `/ready` and drains use the same survey.

**Cause.** A cluster of over 32 nodes is asked through the first node of each group. If that one failed, the whole group counted as silent. `pg_stat_activity` had the same code, and the same fault.

**Fix.** Both share one function, which then asks each of the group's other nodes for itself.

**What failed.** At first that took an error from the first node. Another tester left it a link only to the asker, so that it answered for itself alone. It now names those that it missed.

**Test.** `TestASilentNodeHidesNoOtherOfItsGroup`.

**Cost.** Such a survey takes up to 0.5 s longer, or 1 s for sessions, and opens up to 31 more connections for each silent first node.
