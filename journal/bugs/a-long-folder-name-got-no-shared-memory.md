# A folder with a long name got no shared memory

**Found by** the review of 0.5.0's design.

**How it showed.** A node whose folder was named with 30 Japanese characters warned that it had no shared memory. With lives, each of its restarts would have counted as a reboot.

**Cause.** The file in `/dev/shm` is named by the escaped path, which takes nine bytes for such a character, and a name may have 255.

**Fix.** A path that does not fit is named by its SHA-256. A link beside the file leads to the folder, so that orphans are still removed. Names that fit stay as they were.

**Tests.** `shm`: `TestASegmentLastsAsLongAsItsFolderAndHasOneUser`.
