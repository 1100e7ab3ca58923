# A change of mode or owner stopped the cluster

**Found by** a review. Kubernetes gives a volume group rights at each mount.

**How it showed.** After `chmod -R` on the folders of three stopped nodes, each took its folder for a copy, and none served without `--trust-files`.

**Cause.** The log tells a copy by the change time of an empty file, the seal. A new mode, owner, label or link count moves that time too.

**Fix.** The stored change time is also when the seal was born and last written. So a seal with the same inode, which was born and last written in the second up to that time, is the same file. No format changes, and logs of earlier releases gain too.
Storing the time of birth instead would have made 0.5.0 take the log for a copy after going back.

**Tests.** `wal`: `TestAChangeOfModeIsNoCopyAndWritingOverTheFilesIs`.

**Cost.** `cp -a` of an old copy over the very same files no longer shows in the seal. The anchor, the node's life and its peers still show it, as they do a volume that is rolled back.

**What is left.** Where files have no time of birth, as on NFS, a new mode still looks like a copy.
