# A restored table was granted to a namesake

**How it showed.** A table and its reader were dropped, and a new user got the name. After `restore --table`, that user could read the table.

**Cause.** A backup's grants name their accounts, and the restore ran them as they were.

**Fix.** It compares the backup's account with the cluster's, by the secret's hash, or in the same cluster by the user's id, which outlasts a new password. Where it cannot tell, it lists the grant as left out.

**Not changed.** A whole restore still grants to an account that the new cluster already had under that name. It lists those whose secrets differ.

**Test.** `TestADroppedTablesGrantsGoToNoLaterAccountOfTheSameName`.
