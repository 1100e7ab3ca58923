# After a recovery, serial values were given out again

**Found by** reading the code, and then shown on four processes.

**How it showed.** The survivor of the small tables' range had missed 40 inserts, whose rows survived in another range. After `shoal recover`, 250 rows had 210 distinct serial values.

**Cause.** A sequence's counter is a row of that range, so it went back with the range. The rows that it had numbered did not.

**Fix.** Before that range is revived from a replica that may lack writes, the catalog marks the counters as in doubt, and every survivor refuses `nextval`. After the last revival each sequence
is moved past the highest value in its column, outside the spans that are gone, and the mark is cleared. A recovery that stops leaves the mark, so the next one finishes the work.
The same case now gives no value twice, with six clients inserting throughout.

**What lost.** A leap by a fixed amount, as for table ids: nothing bounds the lag, and a `smallserial` has no room for one.

**On the way.** A tester, a model that wrote none of the code, took a backup while the counters were in doubt, and its restore gave values twice. `shoal.sequences` now refuses meanwhile.
A small table's row with the id 32767 also had its sequence used up. Small tables go back with their counters, so they are now left out. The second test below covers both.

**Tests.** `TestNoValueThatASurvivingRowHasIsGivenOutAgain`, `TestSequencesGiveNothingUntilARecoveryThatStoppedIsRunAgain`, `TestKeysWithNoReplicaDoNotKeepSequencesStopped`.

**Cost.** Such a recovery reads each table once for each of its sequences, and `nextval` gets `58000` meanwhile. A high value that was inserted by hand moves its sequence too; `setval` puts it back.
The catalog gains a field, which older ones lack. A value that no surviving row has, such as one of a transaction that is still open, can still repeat.
