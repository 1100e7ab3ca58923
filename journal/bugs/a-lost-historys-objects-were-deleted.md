# A lost history's objects were deleted while its node was down

**Found by** a model that fixed the erasing of deleted data, by reading. Another showed it on real nodes.

**How it showed.** The second of two histories deleted some old readings, and its operator claimed the archive. When the first was chosen, its object was gone, and 10 of 100,010 readings were left.

**Cause.** Only a node that answers a census says which objects its stopped replicas name.

**Fix.** No object is deleted while a member is missing from the census, if any range has ever leapt. Histories can part only at a leap.

**Not chosen.** Recording the nodes that have diverged. Nobody knows that of one that has yet to return.

**Test.** `TestNoObjectIsDeletedWhileANodeThatMayHoldALostHistoryIsDown`.

**Cost.** In such a cluster, objects that nothing needs stay until every dead node has returned or been drained. A range that release 0.4.0 leads counts as having leapt.
