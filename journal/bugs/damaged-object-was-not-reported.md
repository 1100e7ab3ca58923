# A damaged object was not reported, and could not be given up

**How it showed.** With one bit wrong in the bucket, reads failed. The status showed nothing, and `shoal recover` changed nothing.

**Found by** a model that tested the storage of readings.

**Cause.** Both compared only sizes.

**Fix.** A node remembers the objects that its reads found damaged, and reads those bytes again every ten seconds. The list of segments shows them. A recovery reads each whole before it gives it up.

**Tests.** `TestADamagedObjectIsReportedAndCanBeGivenUp`.

**What failed.** Nothing else was tried.

**Cost.** One new message. Nothing reads a bucket only to look for damage, as that costs money.
