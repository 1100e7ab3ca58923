# A dead node's lock lasted as long as the clocks went back

**Found by** a model that tested the core.

**How it showed.** A node died with `LOCK TABLE` while the clocks were a day ahead. Once they were right, the table took no writes.

**Cause.** The end of a lease is a wall time. The holds of snapshots and backups had the same fault.

**Fix.** Each node also times a lease from when it first saw its last renewal, and the meta range's leader ends those that have outlasted their length. Taking an end that lies too far ahead for lapsed was rejected: it would end live transactions that have yet to renew.

**Tests.** `TestADeadNodesLockEndsThoughTheClocksStepBack`, `TestOnlyHoldsThatAreRenewedOutlastTheirLeasesAfterAStepBack`.

**Cost.** One change of the catalog when a dead holder's hold ends.
