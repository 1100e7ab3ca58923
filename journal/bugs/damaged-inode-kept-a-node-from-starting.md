# One damaged inode of a segment kept a node from starting

**How it showed.** The node took `stat: bad message` for a failing disk, passed its probe, and failed again.

**Found by** a model that tested failing disks.

**Cause.** Opening the folder did not tell a bad inode from a bad disk.

**Fix.** Such a copy counts as absent. Nothing can replace or delete its name, so the new copy gets a `+` after it.

**Tests.** `TestACopyWithADamagedInodeIsFetchedUnderAnotherName`.

**What failed.** Nothing else was tried.

**Cost.** Release 0.4.0 ignores such a name. It does not start on that folder in any case.

**Still open.** The same damage to the file `clock` or `meta` keeps a node from getting ready, and no fix was tried. Nothing is lost, and a new node can take its place. `TestANodeWhoseClockFileHasADamagedInodeGetsReady` is expected to fail.
