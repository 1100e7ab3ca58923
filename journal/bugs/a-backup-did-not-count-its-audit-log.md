# A backup did not count its audit log

**Found by** a model that reviewed [the fixes of the audit log](the-audit-log-had-gaps.md). No release had it.

**How it showed.** A backup said "4.9 KiB was new", and had stored a log of 32 MiB, as each one before it had.

**Cause.** The log was written as plain text, past the counter of new bytes.

**Fix.** It is compressed with gzip as it is read, and counts as new. The test's log of twenty like statements went from 18,691 bytes to about 460. Real logs will shrink less.

| Option | Verdict |
| --- | --- |
| Store only the entries since the last backup | Pruning a backup would take entries from the later ones, and the log drops entries from its middle |
| zstd, as the parts have | People read this file, and `zcat` is everywhere |
| **A whole copy with gzip** | Chosen |

**Left.** Each backup still has a whole copy, which the log's own limits bound. A backup's total size is that of what a restore reads, so it leaves the log out.

**Test.** `TestABackupCountsItsAuditLogAsNewAndStoresItCompressed`.
