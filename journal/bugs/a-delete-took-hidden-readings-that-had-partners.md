# A DELETE took hidden readings that had partners

**How it showed.** With a new retention, `DELETE FROM text_readings t WHERE NOT EXISTS (SELECT FROM readings ...)` answered `DELETE 0`, and removed all 30 hidden texts of a plant, of which 5 lacked a reading. Undoing the retention did not bring them back, as it had in 0.5.0.

**Cause.** [The second pass](a-longer-retention-brought-deleted-readings-back.md) judged hidden rows by subqueries that saw only the shown ones, so none had a partner.

**Fix.** If the condition reads a table that hides rows, a third pass sees those too. Only a row that matches in both goes.

**Not chosen.** The third pass alone: deleting the ten oldest readings would take ten shown and ten hidden ones. Refusing where the two differ: some rows are hidden at all times, so a nightly clean-up would always fail.

**What that left.** A hidden row that matched only by a hidden partner stayed, and a longer retention showed it again. The objection to the third pass alone holds only for a limit, an aggregate or a window, so now only those need both passes.
Hidden rejected readings also stayed if their `DELETE` had started again after a conflict, and read hidden rows in a part that then runs only once. That now fails with `40001`, which no test covers.

**Tests.** `TestALongerRetentionBringsBackNothingThatWasDeleted`, `TestADeleteSparesHiddenReadingsWhosePartnersInAWithAreHiddenToo`.
