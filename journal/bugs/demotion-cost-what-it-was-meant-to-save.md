# Demotion cost what it was meant to save

**Found by** a model that tested 0.6.0 (R806, K814, C801, C802, C805).

**How it showed.** After a cut or a reboot of over 20 s, one more fault stopped the cluster, fuller disks never got their replicas back, and 800 empty ranges took minutes.

**Cause.** A silent voter was dropped with no replacement.

**Fix.** It no longer is. [The decision](../no-demotion.md) has the options, the figures and the cost.

**Tests.** `node`: `TestAVoterThatWasLongSilentStandsInForAnother`, `TestANodeThatWasDroppedWithNoReplacementVotesAgainBeforeItIsReady` and `TestADroppedNodeWaitsForARangeThatItHeldWhateverItsSize`.
`policy`: `TestTinyRangesAreRepairedSeveralAtOnce` and `TestAThirdVoterGoesToADiskThatHasNoSlackForIt`.
