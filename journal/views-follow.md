# Views that follow a renaming

A view is kept as text, so any view of a table made `RENAME` and `DROP COLUMN` fail, even for a column that it never read.

| Option | Verdict |
| --- | --- |
| Keep views as trees with ids, as PostgreSQL does | A new stored form, and a printer for it. Not built |
| Keep a map of old names beside the text | Backups and `shoal.definitions` hold only the text, and would restore it wrong. Not built |
| Give the old names as aliases in the text, as roll-ups did | Chosen. The binder says where the view names the table, so `WITH` queries of that name are left alone |

Each view is bound again after the change. One that no longer binds, or whose table a `WITH` query has captured, refuses it.

Whether a view reads a column comes from the binder's list of references. I took that list to be complete. A script recorded from PostgreSQL showed that `NATURAL JOIN` was not in it,
so dropping a shared column silently changed the view's rows. The column list of a join's alias had the same gap.

Four steps of the scripts that expected a refusal now expect the change, or a refusal for a captured name.
