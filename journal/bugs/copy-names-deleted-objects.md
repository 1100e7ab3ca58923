# A copy of a cluster names objects that have been deleted

**Found by** the author of [the bucket](../bucket.md).

**How it showed.** Three real nodes had 300,000 readings in three objects. Their folders were copied, the cluster deleted a thousandth of one device's readings, and the folders were put back.
`shoal recover --apply` named the one object that was gone, with its table, device and times, and gave it up, which left 200,000. Without the `DELETE`, all 300,000 were there. So nothing is lost in silence.

**Cause.** A copy that has not run has told nobody that it exists.

**Why no design prevents it.** A cluster's disks, memory, clocks and bucket are the same whether or not a snapshot of its volumes was taken. With no snapshot it must delete what it has replaced, so it does with one.
The same holds for a clone that resumes at once. Taking the object's replacement instead would show later deletions and corrections in some stretches and not in others, and an object does not name its table.

**What changed.** Only the manual, whose procedure did not mention the bucket. It now has the bucket keep deleted versions, and the operator put back what the plan lists.

**Tests.** `TestARestoreOfEveryNodeNamesTheObjectsThatAreGoneBeforeItGivesThemUp` follows that procedure, and loses nothing. `TestACopyThatHasNotRunFindsAllItsHistoryInTheBucket` is expected to fail.

**Tried again.** Since a cluster cannot tell, the only design that keeps such a copy whole is to behave as if there always were one. With a sweeper that did so, the objects of deleted readings stayed in the bucket,
and that test gave up waiting for them to go. It would keep deleted values, and the room of every replaced object, in all clusters. A longer grace only moves the limit. So nothing was changed.
