# A repeated backup trusted names that were never synced

**How it showed.** A backup failed at the sync of a folder. The next skipped the file and succeeded, and a power cut then took the file.

**Found by** a model that tested power cuts.

**Cause.** Only the storing of a file synced its folder.

**Fix.** A backup syncs its folders before it writes the manifest.

**Beside it.** By reading, a failed download that wrapped `io.EOF` passed for a part's end, and users and tokens were read before the snapshot. Both are mended, with no test of their own.

**Tests.** `TestABackupDoesNotCountUnlessTheObjectsThatItFoundAreDurable`.

**Cost.** Four syncs.
