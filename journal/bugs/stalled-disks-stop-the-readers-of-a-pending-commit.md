# Stalled disks stop the readers of a pending commit (open)

**Found by** a model that checked clients' records against the promises (N1003). 0.6.0 has it too.

**How it shows.** With 700 ms for each sync on two disks of three, queries of a table got `53000` after 1.85 s while a commit across two ranges was pending. No answer was wrong.

**Cause.** A reader that meets a ready record at or below its stamp can go on only once the commit is decided or put off. Either is a write to the log.

**Not fixed, and nothing was built.** A putting off that only memory holds, as a mark does, would let the reader go on. But a commit that all ranges have confirmed is acknowledged without the meta range, so the confirmation would have to meet that memory, also after an election or a reboot. A mistake there shows half of a transaction, which is worse than this refusal.

**Test.** `TestRowsOfAPendingCommitCanBeReadWhileDisksStall` is expected to fail.
