# A paused hub brought back a rejected reading that had been deleted

**How it showed.** A node sent a `Reject` to a paused hub, and then through another. The post ended, and an administrator deleted the row from
`rejected_readings`. The first hub resumed and passed on its copy, and the row was back.

**Found by** a review of the last release.

**Cause.** Writes say since when they are, and changes of rows have a record. A `Reject` had neither, and adds any row that is missing.

**Fix.** A `Reject` carries its snapshot's stamp, and skips a row that a statement has deleted since. Such a deletion is kept for 30,000 stamps, and a command that is
older than that does nothing. A writer that is still there then sends it again with a newer stamp.

**Tests.** `TestARepeatedRejectUndoesNoDeletion`, `TestAnExpiredRejectedReadingIsKeptAgain`.

**On the way.** Relying on the usual 30 s of versions would have let replicas disagree: one that is catching up prunes everything before the entry that it has reached.
So the deletion itself says until when it stays. Expiry must not count as a deletion, since it leaves a trace only where the row was not packed.

**Cost.** Commands of earlier programs have no stamp, and apply as they did. The key of a deleted rejected reading stays until its range is written 30 s later.
