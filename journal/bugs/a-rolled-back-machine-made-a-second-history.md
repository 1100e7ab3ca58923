# A rolled-back machine made a second history

**Found by** a review of the known issues, with a model that lost a committed write in 12 steps. It was also shown on real nodes.

**How it showed.** Two voters saved a write while the third was down. One of the two machines was put back to an older image, and the other stayed silent. After 10 s the range went on without the write.
From that came four more known issues: a lost merge deleted a range, two nodes got one id, a lost history answered, and a full lineage hid a lost split.

**Cause.** A restarted bare majority had to serve after 10 s, and cannot tell a rollback from a power cut.

**Fix.** [The rule of suspects](../suspects.md). No timeout ends the wait.

**Tests.** `replica`: `one_history_test.go` and `suspects_test.go`. `sim`: `TestRollbacks` and `TestSeeds`. `recovery`: `TestARollbackGivesNoTwoNodesOrTablesOneID`.

**Cost.** A range whose voters have rebooted waits for one that is missing, until an operator vouches for them.
