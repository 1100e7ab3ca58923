# A removed node showed as draining

**Found by** a model that reviewed the operator's tools.

**How it showed.** For about a second after `shoal drain` had returned, other nodes showed the node as draining.

**Cause.** They list nodes from their own view, which gossip brings up to date.

**Fix.** A node whose view has a drain first asks the meta range's replicas for theirs. One of them applied the removal before it was reported. Asking just one would not do, since it may lag.

**Test.** `TestNoNodeShowsADrainThatHasReturned`.

**Cost.** During a drain, a list of nodes takes one more round trip, or 250 ms if such a replica is silent. The list must work in an outage, so it then shows what the node knows.
