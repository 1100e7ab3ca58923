# Two histories shared a term

**Found by** a model that tested the operator's tools.

**How it showed.** After an unseen rollback, nodes gave different answers, and none reported a problem.

**Cause.** Both histories began with a bare majority's restart, and leapt by the same constant from the same term. Raft took their entries for equal.

**Fix.** A leap goes at least to the time in seconds times 2^24, plus a random number below 2^22. A random leap alone was rejected: half the time the lost history would be the higher, and stop the majority.

**Tests.** `TestTwoHistoriesThatBothBeganWithALeapAreToldApart`.

**Cost.** After a leap a term takes eight bytes in messages and the log, in place of four.
