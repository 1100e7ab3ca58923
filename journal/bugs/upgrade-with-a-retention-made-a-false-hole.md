# A healthy cluster of the first release was taken to have a hole

**How it showed.** Found by a tester, a model that wrote none of the code. A cluster of 0.1.0 whose retention had freed something was upgraded. Every node then failed `/ready`, and reads of the archive got `58000`.

**Cause.** That release keeps one cutoff for all tables in the store's own record. [The audit](new-replica-lacks-archived-blocks.md) knew only those of each table, so it missed the freed blocks of a rollup that straddled it.

**Fix.** The audit allows for that cutoff too. It is kept with the others, so a new replica gets it with its history.

**Tests.** `TestWhatTheFirstReleasesRetentionFreedIsNoHole`.

**On the way.** Making it each table's own cutoff would refuse every query of a table whose retention had been taken off (reasoned).

**Cost.** In such a cluster, the audit sees no hole before that time.
