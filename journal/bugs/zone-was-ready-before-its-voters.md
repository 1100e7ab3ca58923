# A zone that had returned was ready before it had its voters back

**How it showed.** Once every node was ready, the loss of a second zone stopped the meta range.

**Found by** a model that tested zones and machines.

**Cause.** Readiness looked only at ranges that lacked voters.

**Fix.** A node is not ready while the clock or a range has a majority in one zone, and needs a member in the node's. The check is repeated, since a zone that was cut off returns with no restart.

**Tests.** `TestAZoneIsNotReadyBeforeItHasItsVoters`.

**What failed.** Nothing else was tried.

**Cost.** Such a zone gets no clients from a load balancer until then. With three zones, `/ready` surveys the ranges, at most ten times a second in the whole cluster.
