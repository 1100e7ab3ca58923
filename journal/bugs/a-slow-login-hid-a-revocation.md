# A slow login hid a revocation from its post

**How it showed.** A post that had waited for its password's check was saved by a catalog up to 2 s old.

**Found by** a model that tested access rules and guards, as a lead from reading.

**Cause.** Its snapshot was dated from after the check, and so passed for fresh.

**Fix.** It keeps its own time.

**Test.** `TestAPostWhoseLoginIsSlowEndsWithItsToken`.

**Cost.** Such a post takes a second snapshot.
