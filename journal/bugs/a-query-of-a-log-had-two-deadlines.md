# A query of a log had two deadlines

**Found by** `shoal torture --scenario random`, with seed 923365134.

**How it showed.** A query of `shoal.audit_log` and `shoal.refused_lines` got `53000` after 2.36 s.

**Cause.** It had waited 554 ms for the clock, and each read of a log then had 1.8 s of its own for the meta range. [An earlier fix](audit-log-was-refused-late.md) covered only a clock that was known to be down.

**Fix.** Those reads take their time from the statement's deadline.

**Test.** `TestReadingALogSharesItsStatementsDeadline`.

**Cost.** With under a second left, a missing majority gives `53000` and not `58000`.
