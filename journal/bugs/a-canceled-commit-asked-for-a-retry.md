# A canceled commit asked for a retry

**Found by** a model that tested clients, and repeated by one that tested its fixes.

**How it showed.** Of 150 commits of a new table and its row, each with a cancel, 44 gave `40001`. Clients run those again.

**Cause.** A hidden step whose outcome was unknown always became a conflict, whatever had cut it short.

**Fix.** If the statement was canceled, it gives `57014`.

**Tests.** `TestACanceledCommitAsksForNoRetry`.

**Cost.** None.
