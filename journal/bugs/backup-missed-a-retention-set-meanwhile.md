# A backup succeeded without the readings that a new retention hid

**How it showed.** A retention that was set while a backup ran, even one that was undone, left it with 1,250,000 of 2,000,000 readings and exit 0.
A `DELETE` went unnoticed if the table was truncated later.

**Found by** a review of the last release.

**Cause.** Lines are copied after the snapshot, under the cutoff of that moment. The last step compared corrections by the table's name, and an emptied table has none.

**Fix.** Each line is copied in a transaction that first checks the table's id and retention. It fails if the period is shorter than at the snapshot,
or readings were freed by command. The last step checks the ids too. Readings that a longer retention brings back are left out.

**Test.** `TestABackupThatSucceedsHoldsItsWholeSnapshot`, with nine orders of events.

**On the way.** A counter of changes in the catalog was not needed: a retention that is set and undone between two lines harms nothing.

**Cost.** Three small statements for each line. Truncating or dropping a table fails the backup even after its lines are copied.
