# A restore's step outwaits voters that come and go

**Found by** `TestBarrings`, in seeds that it does not run by default (K872). **Open.**

**How it shows.** A step of a restore gets its `58000` after 2.0 to 2.9 s, in 3 of 400 seeds. With two voters that run only in turn and the third cut off, it takes 5 s. No data is affected.

**Cause.** In the one seed that was traced, a leader had held the step and handed it back. `Write.overdue` then takes the range for slow, and waits up to 30 s, until most voters have been silent for a second or say that they are absent. Voters that keep restarting or waking never are.

**Not tried.** The sign of slowness could lapse. In that seed it would still have ended the step only after 2.6 s, and a bulk load must outwait an election on slow disks, which shows no more signs than this.

**Test.** `sim`: `TestARestoreIsRefusedWithinTwoSecondsWhileItsVotersRunOnlyInTurn`, expected to fail. It does so with each of 12 seeds. Voters that were crashed in turn, and not paused, gave a refusal in time.
