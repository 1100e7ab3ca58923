# A restored table was granted to a namesake

**How it showed.** A table and its reader were dropped, and a new user got the name. After `restore --table`, that user could read the table.

**Cause.** A backup's grants name their accounts, and the restore ran them as they were.

**Fix.** It compares the backup's account with the cluster's, by the secret's hash, or in the same cluster by the user's id, which outlasts a new password. Where it cannot tell, it lists the grant as left out.

A whole restore had the same bug, with an account that the new cluster already had. Both now judge the grants before any account is added, so an account that the restore itself adds needs no proof.

**Tests.** `TestADroppedTablesGrantsGoToNoLaterAccountOfTheSameName`, `TestAWholeRestoreGrantsNothingToAStrangerOfTheSameName`.
