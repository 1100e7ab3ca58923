# Deleted readings stayed in a segment that another range named

**Found by** a property test that searches all files.

**How it showed.** After a split, one piece wrote its part of a file again without its deleted readings. The other went on naming the old file, for good.

**Cause.** Only a range's own deletions made it write a file again.

**Fix.** Each census shows which files have a part that no range names, and their other ranges are told to write theirs again.
Writing every shared file again after a split would need no message, but a cut inside a line would then copy all its history, also out of a bucket.

**Test.** `TestDeletedReadingsLeaveAFileThatAnotherRangeShares`.

**Cost.** A new message, which nodes of 0.4.0 are not sent. Such readings stay up to five minutes longer than others. An object in a bucket was looked at only while a range's bound cut it, until [a later fix](a-merge-hid-an-abandoned-object.md).
