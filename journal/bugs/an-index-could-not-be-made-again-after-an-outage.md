# An index could not be made again just after an outage

**Found by** a model that tested the fix which ends `CREATE INDEX` at an outage (N1080).

**How it showed.** Two of three nodes were paused during a build, and the client repeated the statement until they were back. In 3 of 6 rounds the repeat failed after 4 s with `40001`, "other transactions kept changing the same rows", though there was none.

**Causes.**

1. The failed build left the intents of up to eight commits. A range names one of them to a barrier at a time, and the barrier gave each its own 500 ms, which used up the statement's 4 s. Any `TRUNCATE` or `DROP` that meets so many commits of a dead node would do the same.
2. The repeat joined in the unfinished index, which the failed statement's node then dropped in the background. It found nothing to fill, and went on to build the index under the table's lock, and within a transaction's size.

**Fix.** No intent can come once a barrier is up, so all count from the first that it met. A statement whose index has gone before its filling starts again. The case then passed 6 of 6 rounds.

**Tests.** `TestABarrierWaitsOnceForAllTheCommitsOfADeadNode`, `TestAnIndexThatIsDroppedBeforeItsFillingIsStillBuiltBesideWrites`.

**Cost.** Of several live commits that are still open 500 ms after a table was locked, all are now ended, where only the first was.

**What is left.** A late drop that comes during the filling still ends the repeat with `40001`, as a user's `DROP INDEX` does. This is from reading the code.
