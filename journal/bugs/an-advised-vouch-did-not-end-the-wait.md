# The `shoal vouch` that an error advised did not end the wait

**Found by** a tester who ran the advised command after each of several outages. It was never released.

**How it showed.** With only one of three keepers up, or one of two, the error asked for a word that could start nothing. And when two nodes were upgraded at once while the third was down, it named only the node that was asked.
After that command the clock still stood, and the error gave no advice.

**Cause.** A suspect keeper reported whom it had not heard, however few it had. Others learn of its wait by gossip, which carries that only from cluster version 7.

**Fix.** A keeper asks for a word only once it has heard a majority. It also names the keepers that report to it, but answer no read.

**Tests.** `clock`: `TestAKeeperAsksForAWordOnlyIfThatWouldStartTheClock`.
