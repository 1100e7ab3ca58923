# File backups of running nodes restored nothing, and the recovery exited with 0

**How it showed.** Each node's folder was copied by `tar` over 150 s under writes, and all were put back. `shoal recover --apply` said that no replica of the readings survived, and exited with 0.

**Found by** a tester, a model that wrote none of the code, who followed the runbook.

**Cause.** Every save replaces files and trims the log, so a slow copy holds records that name files which it lacks. The runbook did not ask for a copy of one instant.

**Fix.** It now does, and for an empty folder to put the copy into. A recovery that leaves keys without a replica exits with 1, and names that cause. `TestARecoveryThatLeavesKeysWithoutAReplicaFails` shows it, and fails without that exit code.

**What has no fix.** Files that were deleted before the copy reached them are not in it. `shoal backup` is the way to copy a running cluster without snapshots.

**Cost.** A script that expects 0 from such a recovery must change.
