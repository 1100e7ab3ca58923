# A full bucket was never emptied (H807)

**How it showed.** A bucket at its quota kept all its expired objects, and `shoal status` said nothing.

**Found by** a model that tested 0.6.0.

**Cause.** A sweep had to put its sign first, and the bucket refused even that.

**Fix.** The sweep of the cluster's own archive goes on without a new sign, if an earlier one of its own stands there and none of another cluster. It then keeps that sign. `shoal.archives.problem` and `shoal status` show the failure.

**Test.** `TestAFullBucketIsEmptiedOfWhatNothingNeeds`.

**Cost.** A clone that starts while the bucket is full cannot put its sign either. Until it can, it is like a clone that has not run: its original may delete what it needs.
