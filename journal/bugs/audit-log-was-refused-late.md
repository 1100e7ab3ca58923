# A query of the audit log was refused late

**Found by** a model that tested the fixes of access.

**How it showed.** With two of three nodes paused, it got `58000` after 3.4 s.

**Cause.** The statement waited for the clock, went on with the node's own catalog, and then waited anew for the meta range.

**Fix.** The view first asks for the safe time, which is refused at once in a known outage. Reading the logs under the statement's deadline was tried first, and gave `53000`.

**Tests.** `TestTheAuditLogIsNotAskedForWithoutTheClock`.

**Cost.** The log cannot be read while the clock has no majority.
