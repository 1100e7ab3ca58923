# Two followers spoiled each other's moments (B801, B802)

**How it showed.** With two followers of one place, restores failed or silently lacked rows, while `verify` called the place sound.

**Found by** a model that tested 0.6.0.

**Cause.** A file's forerunner was found by its stamp alone, and followers share stamps. The chain crossed to a branch that had copied other tables. `verify` checked only checksums and stamps.

**Fix.** A file's name ends with its forerunner's hash. For the files of 0.6.0, a reader takes a forerunner that ends with the same copies. A moment restores only if the newest copy of each table along its chain is the one that it names. `verify` checks that for every moment of every branch, and replays each branch's last moment with the restore's code. A follower also looks once a minute whether its chain is still there, and takes a new backup if not.

**Tests.** `TestAMomentFollowsTheFilesOfItsOwnFollowerOrFails`, `TestAFollowerNoticesThatOneOfItsFilesHasGone`.

**Cost.** `verify` reads each file of changes three times, and needs a restore's room in `TMPDIR`.
