# A driver's cursor started at its first fetch, and not when it was opened

**How it showed.** With asyncpg, a cursor was opened, its table emptied, and the fetch gave no rows where PostgreSQL gives all. `statement_timeout` also ran on between fetches. A review of the last release found it.

**Cause.** `Bind` only kept the arguments, and the whole portal had one timeout.

**Fix.** A bound query takes its snapshot before anything else runs or is answered, and waits there for its first fetch. The timeout starts anew at each fetch. A twin: a portal went on showing rows after a `ROLLBACK TO` had undone them, and now ends there.

**Tests.** `TestPortalShowsTheRowsAsOfItsBind`, `TestTimeoutAndCancelAreForEachFetchOfAPortal`, `TestRollbackToEndsOnlyLaterPortals`.

**Cost.** An open portal holds a snapshot and about 32 KiB. One that is executed at once costs no more than before.
