# A restore renamed a sequence, and was silent about missing counters

**How it showed.** `t_id_seq1` came back as `t_id_seq`, so `nextval('t_id_seq1')` failed. A backup of the earlier release's cluster had no counters, and did not say so.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A new table takes the first free name. The earlier release has no view of its counters.

**Fix.** `CREATE TABLE` takes `sequence_name` options, which a restore gives for backups of any format. Both commands name the sequences that have no counter.

**Test.** `TestRestoredSequencesKeepTheirNames`, `TestABackupWithNoCountersSaysSo`.

**On the way.** Calling `nextval` would show an earlier release's counter, but a backup would then write to its source, and need the right to.

**Cost.** One more option in SQL.
