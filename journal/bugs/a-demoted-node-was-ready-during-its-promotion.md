# A demoted node was ready halfway through its promotion

**Found by** `TestASilentMachineIsDemotedUntilItReturnsAndOneThatRefusesIsNot`, which failed now and then. It was never released.

**Cause.** A promotion passes through a joint configuration, which still needs both earlier voters. The node was ready within it, so a reboot of the next machine stopped the range.

**Fix.** It stays unready until the promotion is complete (`235d4a21`). **Test.** `TestADemotedNodeIsNotReadyHalfwayThroughItsPromotion`.
