# A failing view read as all quiet

**Found by** a model that tested 0.6.0 (U803, P806, P807, D815, L805).

**How it showed.** One idle machine made an alarm divide by zero. Its readers were told that nothing had changed, and `shoal status` had no warning. A view by `ts::date` counted days in UTC. A copy of a new view was empty. Of twenty large views that were made at once, one or two were filled.

**Cause.** Only `shoal.refreshed_views` read a view's state. A refresh had no time zone. `CREATE TABLE AS` and the arguments of `EXECUTE` skipped the check for a first refresh. And all refreshes grew side by side until memory ran out.

**Fix.**

- Every statement, feed and further view checks the state of each view that it reads, and gives `55000` if that is failing or far behind. A waiting reader checks each second.
- The rule goes by the time of the last good refresh. So a node that has seen a recent one needs no read for 5 s, and a refresher that has stopped altogether is noticed too. A flag in the catalog would have needed someone to set it.
- A view keeps the zone of the session that made it.
- A refresh waits for as much of a shared room as it last needed. One that outgrows what it can get starts again with all of it. An eighth of the room is free for each, so small alarms wait for nothing.

**What failed.** The room first counted only the rows that a refresh holds. Two commits of 100,000 rows then ran at once, and their intents and entries filled the node's memory, so 15 of 20 views were filled in 120 s. A new row now weighs four times its size, and a refresh that had all the room keeps it while memory is crowded.

**Tests.** Those in `internal/sql/stale_views_test.go`.

**Cost.** A node reads a view's state about every 5 s while it has readers, and that query starts with no guessed snapshot. A dashboard on a failing view shows an error where it showed old rows.
