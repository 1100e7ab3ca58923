# A driver's cursor that had failed seemed to have ended

**How it showed.** Found by a tester, a model that wrote none of the code. With asyncpg, each fetch was under a savepoint. One failed, the next gave no rows, and the loop ended normally with 45,000 of 200,000.

**Cause.** A portal was done whether its statement had ended or failed.

**Fix.** It remembers the failure, and gives `55000`, as PostgreSQL does.

**Tests.** `TestAPortalThatFailedNeverSeemsToHaveEnded`.

**Cost.** None.
