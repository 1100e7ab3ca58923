# History on a dead disk counted as sound

**How it showed.** The disks of three holders died in turn. The nodes stayed ready, and nothing was copied.

**Found by** a model that tested failing disks.

**Cause.** A node listed its copies from memory, and one with no replica wrote nothing.

**Fix.** A node with copies writes and reads back a file among them every five seconds, and stops if that fails twice. It then lists none. The same check notices files that have been deleted.

**Tests.** `TestCopiesOnADeadDiskDoNotCount`, `TestACheckFindsThatACopyHasBeenDeleted`.

**What failed.** Nothing else was tried.

**Cost.** One small sync every five seconds.
