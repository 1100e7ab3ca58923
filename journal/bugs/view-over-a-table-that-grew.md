# A view over a table that gained a column did not restore

**How it showed.** After `ADD COLUMN` under a view, backups succeeded. The restore stopped at "column reference is ambiguous" before any data,
or a `NATURAL JOIN` view came back with other rows. Any view or default that the cluster refused cost the whole restore.

**Found by** a review of the last release.

**Cause.** A view sees only the columns that its relations had. `shoal.definitions` imitated that with `WITH` queries, and only for a text with a `*`.
A name with a schema bypassed them.

**Fix.** `CREATE VIEW ... WITH (seen_columns.t = n)` gives the widths themselves. A restore goes on past a refused view, leaves out a refused default,
loads and counts every table, and then lists what it left out. In an old backup it takes the widths from the `WITH` queries where there are some.
Tables are named with their schema, since one called `pg_type` was backed up from the system table.

**Test.** `TestRestoredViewsSeeOnlyTheColumnsThatTheySaw`, `TestAllDataIsRestoredEvenIfAViewOrADefaultCannotBe` on a backup of the earlier release,
and `TestATableWithTheNameOfASystemTableIsRestored`.

**On the way.** Replaying columns and views in their first order was dropped: a replaced view needs stand-ins, and `ADD COLUMN` evaluates its default again.

**Cost.** Backup format 3. An old backup does not record the widths of a view with no `*`, so there a restore can only [name the views in doubt](old-backup-changed-a-view-silently.md).
