# An overtaken restore set a sequence back

**How it showed.** A restore was held up after its rows. Its table was truncated, restored by another, and used. The first then set the sequence to the backup's value, and reported success.

**Cause.** Only its rows and counts were confined to the table that it had closed.

**Fix.** So is each `setval`.

**Test.** `TestARestoreThatIsOvertakenSetsNoSequenceBack`.

**Cost.** Two more statements for each sequence.
