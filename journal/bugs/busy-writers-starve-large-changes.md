# Busy writers starve a large UPDATE, and a TRUNCATE in a transaction

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Beside four clients that updated one row with no pause, an `UPDATE` of 2,000 rows that included it ended only when they stopped. The last release took 0.3 s.
Beside six that inserted, every `TRUNCATE t; INSERT ...` got `40001`.

**Causes.** A large commit has a deadline of its own, and its ticket was kept with that. So it was junior again after each conflict, and yielded to [every place in the queues](contended-commits-starved.md).
It also keeps no place, and so has to win a race for all its busy rows at once. A `TRUNCATE` holds no lock, and must fail if its table is written between its snapshot and its commit.

**Fix, of the first cause.** The ticket stays with the request (`sim` `TestALargeCommitKeepsItsRankAfterAConflict`). That `UPDATE` now takes 0.6 s.

**Cost.** A large commit that has lost once aborts the small ones that came after it, as any senior does. Beside three clients that update the same 2,500 rows, a tester's slowest small transfer took 1.8 to 2.2 s, against 0.5 to 0.7, and the large ones gained little.

**What lost.** Letting a large commit keep places got every `UPDATE` through, of 20,000 rows too. It was left out: small writers, who now abort a slow large commit after 500 ms, would wait for all its attempts, and they have only 4 s.

**Left open at first.** The `UPDATE` can starve if its writers spread over many of its rows, or if it is larger. `sim` `TestALargeUpdateGetsPastABusyWriterOfOneOfItsRows` and `sql` `TestATruncationInATransactionGetsPastABusyWriter` are expected to fail.

**Later fixed.** A large commit keeps places after three conflicts, and `TestALargeUpdateGetsPastABusyWriterOfOneOfItsRows` is a plain test. Beside four clients that updated random rows, an `UPDATE` of
20,000 ran 13 times in 15 s, in up to 2.1 s. Before, it ended only when they stopped. They paid for it: 1,010 writes against 6,733, and the slowest took 1.2 s against 0.24 (one run of each).
