# `shoal recover` and `shoal vouch` failed beside a node of 0.5.0

**Found by** a tester who lost a node halfway through a rolling upgrade from the real 0.5.0. It was never released.

**How it showed.** Through an upgraded node, `shoal recover --lost 3 --apply` always ended with "node 2 does not answer (message kind 31 between nodes is not supported)". So did the `shoal vouch` that an error advised.

**Cause.** A recovery first asks each survivor for its life, to end its waits. Release 0.5.0 does not know that message. The tests of unfinalized clusters ran only the new program.

**Fix.** A node that does not know the message needs no word. A `--peer` of that release gets an error that says which node to use.

**Tests.** `acceptance`: `TestUpgradeFromTheLastReleaseCanLoseANodeHalfway`, which `.ci/test-upgrade` runs.
