# A retention that a transaction set after a load rejected that load

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** One transaction made a table, copied 100 days to it, set a retention of 10 days and dropped the old table. The commit rejected 90 days, which its roll-up had just counted.

**Cause.** A new table has its last retention when its readings are saved.

**Fix.** The change of retention gets `25001` if it would have the commit reject a reading that the transaction has written.

**What lost.** Saving under the longest retention that the transaction had needs two changes of a stored table's retention in one commit, of which a failure would leave the first.

**Tests.** `TestARetentionThatFollowsALoadRejectsNoneOfIt`.

**Cost.** Such a script must commit its load first.
