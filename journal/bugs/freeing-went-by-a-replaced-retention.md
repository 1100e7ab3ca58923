# `shoal.free_expired` went by a retention that its transaction had replaced

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A retention of 3 days was a slip. One message set it to 30 days and called `shoal.free_expired`. Both succeeded, and 27 of the 30 readings within the new retention were gone for good.
The call also worked in a read-only transaction.

**Cause.** The function edits the committed catalog at once, and never looked at its transaction's definitions.

**Fix.** It is refused with `25001` if the transaction has changed the retention of the table or a companion, or made or dropped one. Going by the new retention would be no safer, since that may be rolled back.
It also counts as a write. `shoal.backfill` after such a change was tried too: what the committed retention hides is not moved.

**Test.** `TestNothingIsFreedByARetentionThatTheTransactionHasReplaced`.

**Cost.** A program that sent the change and the call in one message must send them apart.

**On the way.** Another tester dropped the table and made it again with the same retention, and the call freed the old one. The check now compares the table's id too, and the same test covers that.
