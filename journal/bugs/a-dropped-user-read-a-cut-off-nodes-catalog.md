# A dropped user read the catalog of a node that was cut off

Found by a model that tested 0.6.0 (K831).

**How it showed.** A user who had been dropped logged in on a node without the clock, and read its definitions, settings, events and sessions, and any view that reads no table.

**Cause.** Whatever needed only the catalog fell back on the node's own copy. The first fix listed four views that must not.

**Fix.** The list is the other way round. Without the clock a node answers `shoal.nodes`, `shoal.ranges`, `shoal.weak_segments`, the system tables that are the same in every cluster, and functions of the caller's own session. All else gets `58000`, so a new view or function is closed until someone opens it. The console's overview leaves out events and the hottest devices. `shoal status` then shows only the warnings about nodes.

**What no fix can close.** A node that is cut off sees the same as one whose cluster has lost its majority, and in neither case can it learn of a `DROP USER`. So if a password lets an operator see the nodes and ranges in the second case, it lets a dropped user see them in the first. Those, and the metrics, stay open. They name addresses, the keys at which ranges start, and tables whose history lacks copies.
An empty catalog in place of a refusal was rejected, as it is a wrong answer.

**Cost.** Without the clock, `\d` and `pg_stat_activity` fail, and so does a driver that reads `pg_class` as it connects, such as Npgsql.

**Test.** `TestANodeThatIsCutOffShowsOnlyWhatARepairNeeds`. `TestNodeWithAnOldCatalog` pinned the hole with `pg_class`, and now expects the refusal.
