# Lost history holds up a roll-up, and all freeing of its table

**How it showed.** With one segment lost, another plant's 12 expired segments stayed on disk, although the manual said that all else goes on.

**Found by** a model that tested the operator's tools.

**Cause.** A table has one time up to which a roll-up is frozen, and each node one up to which it has freed. A step fails at the device that it cannot read.

**Fix.** Open. The segment's `problem`, which `shoal status` prints, now names the roll-up and the remedies.

Two designs were weighed, and not built. Freezing those buckets as failed would end the stall, but turns a bucket or a folder that is away for a while into a loss for good. Letting the other ranges go on needs a frozen and a freed time for each range, in the catalog, in queries and in storage.

**Tests.** `TestARollupIsFrozenUpToLostHistoryAndPastItOnceThatIsGivenUp`. `TestLostHistoryDoesNotKeepOtherDevicesFromBeingFrozen` is expected to fail.

**Cost.** None.

**A later look.** The catalog's [gaps](a-recovered-rollup-lacked-buckets-silently.md) could now refuse just those buckets, and let the freezing go on. But the freeing would follow, so the first objection stands. The stall loses nothing, and `shoal recover` is how an operator accepts the loss.
