# Restoring a table made a view show another column

**How it showed.** A view of `SELECT *` showed a dropped column's values under the next column's name, after `restore --table`.

**Found by** a model that tested backups.

**Cause.** The cluster's views were made again from their text, over the backup's columns.

**Fix.** The restore refuses, and changes nothing, if the columns differ and a view uses them by position, or has a name that only one side has, or has with another type.

**Tests.** `TestRestoringATableChangesTheMeaningOfNoView`.

**Cost.** Such a view must be dropped first.
