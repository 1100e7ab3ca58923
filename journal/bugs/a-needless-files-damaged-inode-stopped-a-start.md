# A damaged inode of a file that nothing needed kept a node from starting

**Found by** a model that tested the core.

**How it showed.** The node waited for its disk for ever, if the file was a read replica's, a seal of the log, or a checkpoint whose replica had been rebuilt.

**Cause.** A start deletes such files, and failed if it could not.

**Fix.** The file stays, and its number is not used again. A folder that holds one is renamed. A log whose newest seal cannot be read counts as copied.

**Test.** `TestANodeStartsWithDamagedInodesOfFilesThatNothingNeeds`.
