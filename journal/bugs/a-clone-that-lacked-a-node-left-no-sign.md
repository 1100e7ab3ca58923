# A clone that lacked a node left no sign

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** A clone served on two of its three nodes, and was stopped. Its original then deleted the objects that it needed.

**Cause.** A cluster signed only while it swept, and it does not sweep until it knows whether it is a copy. It waits up to ten minutes for a silent node to tell.

**Fix.** After ten seconds of that wait it signs the places that it has not left. It still deletes and uploads nothing.

**Tests.** `TestACloneSignsItsBucketWhileItWaitsForANode`.

**Cost.** The sign then counts as inherited, so it stays until `shoal.claim_archive`.
