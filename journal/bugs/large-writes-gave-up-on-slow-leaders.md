# Large writes gave up on leaders that were only slow

**Found by** a model that fixed other bugs, and followed up by another.

**How it showed.** Just after all syncs began to take 200 to 500 ms, an `INSERT` of 3,000 rows got `53000` or `40003` after 3 s. A large write is to wait for up to 30 s.

**Cause.** A leader answers "unknown" after 1.5 s, and that counted as a sign of slowness for 200 ms. The pause before the next round is up to 250 ms, so the write gave up during it. An election on slow disks also outlasted its allowance.

**Fix.** Once a leader has shown itself slow, a large write goes on until one gives a reason, or a majority is known to be missing.

**Tests.** `sim` `TestALargeCommitOutlastsDisksThatHaveJustBecomeSlow`, `TestALargeCommitThatWaitsForSlowDisksIsRefusedOnceTheirMajorityIsLost`.

**Cost.** While every round of a log takes over 1.5 s, as it did with syncs of 400 ms or more, no outcome arrives. A large write then fails after 30 s or more, and no longer after 3.

**A twin.** A `DELETE` of 60 or 100 rows of 1 MB got `40003` at 1.6 s on a healthy cluster, and a `TRUNCATE` of 100 in a block `53000`. Their commands name only keys, so they counted as small, though each replica writes the rows again.
A commit now knows the size of the rows that it replaces, and waits as a large one does from 4 MiB. Those took 3 to 5 s on a crowded machine, and 400 rows 14 s. It is still one command, which its range's other writes wait for.
`sql` `TestACommitSaysHowLargeTheRowsAreThatItReplaces`, `sim` `TestACommitThatReplacesLargeRowsWaitsForASlowLeader`.
