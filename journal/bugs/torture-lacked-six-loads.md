# Torture had no load for six features

**Found by** a model that tested 0.6.0 (K854).

**How it showed.** No load had `FOR UPDATE`, advisory locks, `CHECK`, summaries, `by_plant` or Kafka. They existed only as a patch, whose Kafka needed a patched mock.

**Fix.** They are the loads `forupdate`, `advisory`, `checks`, `summaries`, `byplant` and `kafka`, and the runs `turns` and `kafka` of `scripts/check-promises`. CI does not make those runs.
The mock never expires a member that is killed while it joins, so the load disturbs a member only once its group is stable.

**Cost.** The mock is in the program, which grew by about 3 MB of 107 with its symbols, and takes 0.2 ms longer to start. Neither Debian nor conda-forge was found to have a broker, so **no real Kafka has been run yet.**

**Tests.** `TestALoadFailsOnAWrongReplyAndOnlyThen` makes each judge fail. All six ran for four minutes beside `mqtt`, `plants` and `backup`, on five nodes and four crowded cores, with every fault and seed 11.
That passed: 28 faults, 1,210 turns, 697 refused overdrafts, and 39 kills of `shoal kafka`.
