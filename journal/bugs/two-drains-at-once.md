# Two drains at once both hung, and left the clock on one keeper

**Found by** a review of the last release.

**How it showed.** On four machines, two drains began together. Neither ended, the keepers fell from three to one, and the loss of that machine stopped the cluster.

**Cause.** A drain was checked against the local view and then committed unconditionally. Nothing undid one.

**Fix.** The meta range takes a drain only if no node has changed since it was checked. A drain that has been impossible for 30 s is called off. The keepers stay at three while three machines run, draining or not.

**Tests.** `balance`: `TestOfTwoDrainsAtOnceThatLeaveTooFewOneIsRefused`. `meta`: `TestADrainThatWasAllowedBeforeAnotherIsStale`, `TestChooseKeepers`, in which one case had expected the fall to one keeper.

**Cost.** The meta range's command gains a field, which older entries lack.
