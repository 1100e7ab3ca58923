# An added column made every later backup unrestorable

**How it showed.** `ADD COLUMN ... DEFAULT` took a row past 1 MiB. Backups exited 0, and each restore stopped at that row with `54000`.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Adding a column rewrites nothing, so the row's limit is not checked. A backup holds the row with its default, and the restore's `COPY` checked it.

**Fix.** For an admin, `COPY ... (VERBATIM)` lifts the limit, and a restore uses it. That mends existing backups too. Defaults that are large arrays
can take a row past the 16 MiB of a line of `COPY`: the backup then fails, and names the table.

**Test.** `TestRowsThatAddedColumnsTookPastTheLimitAreRestored`, `TestABackupFailsAtARowThatNoRestoreCouldLoad`.

**On the way.** Refusing the `ADD COLUMN` would take a scan of the table, and would help no table or backup that has such a row already.
The failing backup was tried again for a minute, as one on a full disk was: its own error closes the connection, which passed for a lost node.

**Cost.** An admin can store rows of up to 16 MiB.
