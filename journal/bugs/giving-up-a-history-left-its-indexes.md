# Giving up the holder of another history left its index entries missing

**Found by** a model that read the code of `shoal drain`.

**How it showed.** One range went on without an index entry after a false vouch, and another kept the row. Once the holder was drained, a duplicate of that unique value was accepted. `shoal recover --lost` did the same, as it had no range to restart. Five processes showed the drain on the program before the fix, and refused the duplicate after it.

No earlier run had reached it, because on three nodes the holder's return also tells the rolled-back node what it is. The range then has no majority, and the recovery that it needs empties the indexes. It takes a range that has replaced the holder before that returns.

**Cause.** Indexes, feeds, views and sequences were reset only with the restart of a range.

**Fix.** A node that learns of a stopped replica records its holder as an event. A drain or recovery that removes such a node, or restarts a range from it, then does all four, and records that. `shoal drain` says to run `REINDEX DATABASE`.

**What failed.** Asking the ranges at the time of the drain: the holder is stopped by then, and they have replaced it. A job that looked every 5 s could miss it too, so the replica reports it at once.
A field of the node's record would have needed cluster version 8, and no upgrade can be finalized while there are two histories.

**What remains.** Between the false vouch and the choice, an index can disagree with its rows. If the holder never returns, nothing can tell that the vouch was false.

**Test.** `TestGivingUpTheHolderOfAnotherHistoryEmptiesTheIndexes`.

**Cost.** A drain or recovery reads the log of events. The end of a holder's drain needs every other node to answer.
