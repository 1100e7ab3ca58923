# `shoal status` showed a node that refuses writes as healthy

**How it showed.** The console and the metrics showed full memory and full disks. `shoal status` and `shoal.nodes` showed only `live`. A review of the last release asked that health come from one place.

**Cause.** The console's script worked the node's state out for itself, and the view had no column for it.

**Fix.** `backend.NodeStatus.Problem` gives it to the view's new column `problem`, to `shoal status` and to the console. The metric for the disk reads the shortage that the node gossips.

**Tests.** `node`: the test of full disks in `room_test.go` reads the column. `console`: `TestOverviewCountsInsertsAndKnowsItsOwnFullDisk`.

**Cost.** `shoal.nodes` has one more column, at its end.
