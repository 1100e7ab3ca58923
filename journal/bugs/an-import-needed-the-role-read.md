# An import needed the role `read`

**Found by** a model that tested [the fix for `good_statuses`](good-statuses-did-not-reach-an-import.md) (N1062), with which it came. No release had it.

**How it showed.** Every `shoal import` by a user of the role `ingest` ended at once with `42501`.

**Cause.** The import now asks for the cluster's version, and `shoal.cluster` took the role `read`. No test imported as such a user.

**Fix.** Every role may read that view. An `ingest` token already learns the cluster's id from `/destination`. A node that refuses is of 0.6.0 or earlier, so its cluster is below version 8.
Taking any refusal for version 7, with the view left closed, would have let such a user save statuses that the table does not list.

**Test.** `TestAUserWhoMayNotReadImportsByTheTablesGoodStatuses`.
