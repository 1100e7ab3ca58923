# A bucket's replies were believed (O810 to O813, H801)

**How it showed.** One error under the status 200 made `prune` delete every backup's data, a restore skip all changes, an upload count as saved, or `recover` give up all archived history. On a bucket that lists in no order, `prune` deleted the newest backup.

**Found by** models that tested 0.6.0.

**Cause.** minio-go decodes any XML as an empty last page, any 200 as a saved object, and any 404 as a missing one. Callers then took absence from one list for proof.

**Fix.** There are two layers.

- The transport checks each reply that claims a success or an absence against S3's documents, and a bad one is a failure that may pass. `List` sorts, and resumes by the continuation token.
- Nobody acts on one list. `recover` gives a file up only if a read finds it missing or damaged. The sweep stops if its list lacks the sign that it has just put. Manifests and changes are listed twice. `prune` asks for each manifest that it has heard of and that is not listed, and spares objects that are newer than every manifest.

**Tests.** `TestAReplyThatOnlyClaimsSuccessIsAskedForAgain`, `TestAListIsWholeAndInOrderHoweverItsPagesCome`, `TestAPruningDeletesNothingOfABackupThatIsNotListed`, `TestARecoveryGivesUpNoObjectThatIsOnlyUnlisted`.

**Options.** Requiring that a page names its bucket and prefix was the first idea. Servers may leave those out, so the root element and `IsTruncated` decide, and a prefix counts only if it is given and differs.

**Cost.** Manifests and changes take twice as many requests to list. What a killed backup has left stays until a later backup has finished.
