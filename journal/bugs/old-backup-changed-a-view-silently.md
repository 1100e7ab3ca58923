# A restore of an earlier backup changed a view without a word

**How it showed.** A `NATURAL JOIN` whose tables had gained a column came back joining on that too, and the restore exited with 0.

**Found by** the model that fixed views in backups, which left it open.

**Cause.** Formats 1 and 2 do not record which columns a view with no `*` saw, or when a column was added. Two clusters with different views give the same backup, so no restore can be right for both.

**Fix.** The restore finds each column that could have been added and could change the query: by a natural join, a bare name, `TABLE`, or a join's list of aliases.
If the view is valid without it too, the restore names both, prints the other statement, and exits with 1.

**Test.** `TestAnEarlierBackupNamesTheViewsThatAddedColumnsMayHaveChanged`.

**Cost.** Such a view is named even if its tables never grew.
