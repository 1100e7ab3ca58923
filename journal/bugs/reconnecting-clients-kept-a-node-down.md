# Clients that reconnect at their timeout kept a node down

**Found by** a model that worked on overload, with 3,000 clients that cancel a query after 300 ms and connect again.

**How it showed.** Offered four times its peak, a one-core node answered nothing from the second second on. It still answered nothing 3 s after the load had fallen to a quarter of its peak. Tens of thousands of logins failed with `53300`.

**Cause.** Logins do not wait in line, and each costs several queries, so they took the core. The connections that clients had left kept their seats until the line reached them, once for their query and again for their end.
So new logins were refused, after all their work, and came again. A cancel that arrived while its query was in line was forgotten.

**Fix.** While the line is over 10 ms long, each core accepts 500 connections a second. A connection that has ended does not wait behind its user's statements. A plain query that was canceled or left in line is not run.

**Gain.** By itself, in one run each on a busy host, 150 answers a second became 1,725, and no login failed. With the new rule for refusing, on a quiet machine, 550 became 6,000 to 7,200. [The other figures, and what was tried.](../excess.md)

**Cost.** Beside a full node, a crowd of new clients connects more slowly, and cancels wait among them.

**Tests.** `cpu` `TestNewcomersAreMeteredOnlyWhileTheLineIsLong`, and `pgwire` `TestAQueryThatIsAbandonedInLineIsNotRun`.
