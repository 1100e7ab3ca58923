# A repeated restore set a sequence back

**How it showed.** A sequence had given 200,010. After a killed and a repeated `restore --table`, it gave 200,001.

**Found by** a model that tested the operator's tools.

**Cause.** The first restore replaced the table, and kept its counter in memory until its end.

**Fix.** The transaction that replaces a table also sets its counters.

**Test.** `TestARestoreThatIsRunAgainSetsNoSequenceBack`.

**Cost.** None. Dropping the table in between still drops its sequence.
