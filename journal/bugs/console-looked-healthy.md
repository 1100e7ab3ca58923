# The console looked healthy when it was not, or did not know

**How it showed.** It had no bar while new sensors were refused, counted no readings from `INSERT`, drew a line across an outage, called nodes up that it had never heard from, and showed "None." for lists that it could not get. A table with selected text froze unmarked. A review of the last release found it.

**Cause.** What was missing was shown as empty or zero. A node knew of the others' shortages by gossip, but not of its own.

**Fix.** The overview says which parts are known, has the node's own shortages, and counts statements' readings. The page names full memory and disks, breaks its lines at a gap, and shows no load for a node that is not up. A frozen table says so, and a change of any node's state redraws it.

**Tests.** `TestPageSaysWhatIsWrongOrUnknown`, `TestOverviewCountsInsertsAndKnowsItsOwnFullDisk`, `TestNodeThatStartsAloneDoesNotCallOthersUp`.

**Cost.** None.
