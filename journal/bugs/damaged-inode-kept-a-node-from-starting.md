# One damaged inode of a segment kept a node from starting

**How it showed.** The node took `stat: bad message` for a failing disk, passed its probe, and failed again.

**Found by** a model that tested failing disks.

**Cause.** Opening the folder did not tell a bad inode from a bad disk.

**Fix.** Such a copy counts as absent. Nothing can replace or delete its name, so the new copy gets a `+` after it.

**Tests.** `TestACopyWithADamagedInodeIsFetchedUnderAnotherName`.

**What failed.** Nothing else was tried.

**Cost.** Release 0.4.0 ignores such a name. It does not start on that folder in any case.

**Elsewhere.** [The small files](damaged-inode-of-a-small-file.md) had the same fault.
