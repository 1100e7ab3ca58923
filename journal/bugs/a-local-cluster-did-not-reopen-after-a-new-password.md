# A local cluster did not reopen after a new password

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** After `ALTER USER admin PASSWORD`, the next `shoal local` printed nothing, and never wrote `cluster.json`.

**Cause.** It checked the replicas by logging in with the password in `admin.json`, and tried that for five minutes before it stopped the nodes.

**Fix.** If that password is refused, or its user has been limited to plants, it goes by the nodes' `/ready`, and says where to put the new one.

**Tests.** `TestALocalClusterReopensAfterItsAdminHasANewPassword` and `TestALocalClusterReopensAfterItsFirstUserIsLimitedToAPlant`.

**Cost.** Such a start does not wait for three voters in every range.
