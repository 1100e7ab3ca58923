# A restore of one table undid changes to views

**How it showed.** Three of 40 views that were made beside `restore --table` were gone, and the restores had succeeded.

**Found by** a model that tested the operator's tools.

**Cause.** It dropped the table with `CASCADE`, and made again the views of a listing from before its transaction.

**Fix.** After the drop, a second session lists the stored views, and the restore fails unless the dropped ones are unchanged. A later change fails the commit. Dropping each view by name would not have seen one that was replaced.

**Test.** `TestARestoreUndoesNoChangeToAView`.

**Cost.** One more connection. A restore that meets such a change must be run again.
