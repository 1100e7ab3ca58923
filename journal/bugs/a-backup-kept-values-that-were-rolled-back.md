# A backup kept values that were rolled back

**How it showed.** A load was backed up, undone by a copy of the folders or a recovery, and made again with mended values. Every later backup had the first values: a sum of 44,550 in place of 49,500.

**Found by** a model that tested the operator's tools.

**Cause.** A backup took over the earlier part if the outlines matched. Those have only counts, ends, extremes and the stamp of the last correction, which tell readings apart only while history never goes back.

**Fix.** Equal outlines now only nominate a part. Unless the two files are the same, the backup reads both, and compares a 64-bit digest, with a random key, of every reading and text. Any failure stores the new form.

Changing the outline at each recovery or `--take-over` was rejected, since it would miss any rollback that nobody announces. So was a digest in the manifest, for which every backup would decode all history.

**Tests.** `TestABackupAfterARollbackHasTheReadingsThatWereLoadedAgain`. `TestABackupStoresNoReadingAgainThatHasOnlyBeenSealedOrAddedTo` still passes.

**Cost.** A line with no new reading, whose segments have changed, is read twice. That stops at 16 times the bytes that it may save, and 64 MiB, and the new segments are then stored.
