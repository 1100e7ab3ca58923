# A node that was started on a full disk exited

**Found by** a review of the last release.

**How it showed.** With its reserve used up, a starting node exited with 1, or hung in opening its store and exited once there was room. After five tries, systemd gave up.

**Cause.** Only a failure after the start waited for the disk. Pebble also retries a flush without end while it opens.

**Fix.** A start first tries a small write. One that fails for lack of space, or with an I/O error, logs that and waits for the same probe as a running node.
A flush that follows a failure goes to memory, so opening ends with the error. The unit has `StartLimitIntervalSec=0`.

**Tests.** `TestANodeThatIsStartedOnAFullDiskWaitsForRoom` and `TestOpeningOnAFullDiskFailsAndLosesNothing`.

**On the way.** Asking for the running node's 32 MiB before each start would keep out a nearly full node that can serve reads from its reserve.
A probe that failed also left its partial file behind, and so took what room there was.

**Cost.** One small synced write at each start. A node that waits has its ports closed, and passes no requests on.
