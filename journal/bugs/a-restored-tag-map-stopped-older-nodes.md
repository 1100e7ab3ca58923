# A restored tag map stopped every node of the older release

**How it showed.** After a restore into a cluster with one upgraded node, the two of 0.4.0 ended with an unknown field in the catalog, and again at each start.

**Found by** a model that tested the operator's tools.

**Cause.** `shoal.import_accounts` stored a map that had followed a renaming, whatever the cluster's version.

**Fix.** It refuses such a map until the upgrade is finalized. Leaving the field out would have renamed the token's sensors.

**Test.** `TestNoTagMapIsImportedThatAnOlderReleaseCannotRead`.

**Cost.** Such a restore brings back no users or tokens, and says so.
