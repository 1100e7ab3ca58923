# A NULL spoiled every backup (B803, B805)

**How it showed.** A restore stopped with `23502` and left all tables closed. It took a NULL in a serial column, or one that a recovery had brought back under `NOT NULL`.

**Found by** a model that tested 0.6.0.

**Cause.** `NOT NULL` held during the load, and the definition of a serial column implied it.

**Fix.** A restore first counts the NULLs in such columns, and makes those that have any nullable. It lists each `NOT NULL` that it has left out, and exits with 1. That works for backups of every release.

**Test.** `TestRowsWithNullsAreRestoredWhateverTheirColumnsSay`.

**Options.** Setting every `NOT NULL` after the data would scan each table again in the cluster, and could not tell a serial column that had been nullable from one that fails.

**Cost.** The parts of those tables are read once more.
