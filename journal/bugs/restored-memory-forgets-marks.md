# A snapshot changed after a machine was restored with its memory

**Found by** the author of [closing](../closing.md), on paper. It was reproduced in the replicas' simulation, and not on real machines.

**How it showed.** A read passed a write by a mark that only the leader and one voter held. The voter was put back to before that mark, with no sync undone, and the leader was lost.
The next leader applied the write under the read, and the same snapshot then showed it.

**Cause.** Only a start made a node allow for marks that it had forgotten.

**Fix.** A restored machine's timer has missed the time between. Each frame already has its sender's time and an echo of the receiver's, which bound the difference between the two timers from both sides.
If a later lower bound passes an earlier upper one by 100 ms and an eighth of the time between, the node stops leading, and allows for lost marks as after a reboot. No delay or pause can cause that.

**What failed.** [A patch](../attempts/every-pause-is-a-restore.patch) counts every pause of over a second as a restore. The snapshot then keeps its answer even if the timer is put forward.
But a paused voter and a lost leader, two ordinary faults, then end a snapshot that is promised for 30 s: `TestAYoungSnapshotOutlastsAPausedVoterAndALostLeader` fails with it. The voter cannot tell the two runs apart, so it must refuse in both or in neither. The patch was not merged.

**Tests.** `replica`: `TestAVoterThatIsRestoredWithItsMemoryChangesNoSnapshot`, `TestALeaderDoubtsItsMarksIfItsTimerStoodStillAndNotIfItWasPaused`. `sim`: `TestStallsWithTimersThatStandStill`.

**Cost.** No message changes. A machine that was only suspended, or whose peer's timer leaps, also gives up its leadership. If a leader is lost at that moment with writes in flight, snapshots can end with `72000`.

**What is left.** If the restore puts the timer forward, every node sees just what it would if the voter had been paused and its frames lost
(`TestARestoredVoterWhoseTimerIsPutForwardChangesNoSnapshot`, expected to fail). Nor can a node tell before its first timed frame from a peer that has not restarted meanwhile.
