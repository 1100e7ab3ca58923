# A damaged inode of a small file kept a node from getting ready

**How it showed.** On ext4, with a bad checksum in the inode of `clock`, `meta`, `identity` or `anchor`, the node logged `bad message` and waited for its disk for ever.

**Found by** two models that tested failing disks.

**Cause.** Each file had one name, and nothing can open, replace or delete a name with such an inode.

**Fix.** The file goes on under its name with a `+`, as a segment does. So does `lock`. A small file is read from its longest name, which takes a listing, since a repair may bring back an old name with old contents, or delete one in between. For the same reason such a file is emptied, and not removed.

**Tests.** `TestANodeWithADamagedInodeOfASmallFileGetsReady`, `TestARepairedInodeBringsBackNoOldContents`.

**What failed.** Nothing else was tried.

**Cost.** Each read or write of a small file lists its folder. Release 0.4.0 ignores the new names. A node with such an inode still cannot move that name, as it would to set its whole folder aside or to discard its replicas.
