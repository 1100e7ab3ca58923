# A row that moved at the stamp of a conflict was taken for deleted

**Found by** a review of the last release.

**How it showed.** Three lone statements met on one row of a range that is often read: one updated it, one changed its key, and one
updated or deleted it by another column. The third answered `UPDATE 0` or `DELETE 0`, in about one try of ten.

**Cause.** A range reports a move if it is stamped above what the mutation has seen. After a first conflict, that is the stamp of the
conflicting write, which is not closed. Under a lead all the writes of some milliseconds share it, so a move at that stamp looked like a deletion.

**Fix.** A mutation that carries values with its stamp has it from a conflict, and a move at that very stamp now counts. The statement starts again.
Only the reply changes, and no stored state, so replicas of either release still agree.

**Test.** `TestAMoveAtTheStampOfAnEarlierConflictIsNoDeletion`.

**What failed on the way.** Counting an equal stamp for every mutation also restarts statements whose snapshot had seen the move.

**Cost.** A statement may start again for a move that it had seen.
