# A backup's file that was put back was ignored

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** A lost segment's file was copied from a backup into a node's `segments/`. Reads still failed, and `shoal recover` planned to give it up.

**Cause.** Backups and buckets name a file by its bare id, and a node knew only its own longer names.

**Fix.** At its start a node copies such a file, checking each frame, unless it has a sound one. It leaves the file itself, which may belong to a backup.

**Tests.** `TestAFileFromABackupIsTakenInIfItIsSoundAndNeeded`.

**Cost.** Each start reads those segments until the operator deletes the files.
