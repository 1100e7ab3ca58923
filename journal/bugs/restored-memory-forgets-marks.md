# A snapshot changed after a machine was restored with its memory

**Found by** the author of [closing](../closing.md), on paper. It was reproduced in the replicas' simulation, and not on real machines.

**How it showed.** A read passed a write by a mark that only the leader and one voter held. The voter was put back to before that mark, with no sync undone, and the leader was lost.
The next leader applied the write under the read, and the same snapshot then showed it.

**Cause.** Only a start made a node allow for marks that it had forgotten.

**Fix.** A restored machine's timer has missed the time between. Each frame already has its sender's time and an echo of the receiver's, which bound the difference between the two timers from both sides.
If a later lower bound passes an earlier upper one by 100 ms and an eighth of the time between, the node stops leading, and allows for lost marks as after a reboot. No delay or pause can cause that.

**A timer that is put forward** leaves every node seeing just what it would if the voter had been paused and its frames lost. The voter must then refuse in both runs or in neither.
Release 0.5.0 chose neither, to keep a snapshot through a paused voter and a lost leader. That traded a refusal for a wrong answer, so now every gap of over a second between steps counts as a restore.

**Tests.** `replica`: `TestAVoterThatIsRestoredWithItsMemoryChangesNoSnapshot`, `TestARestoredVoterWhoseTimerIsPutForwardChangesNoSnapshot`, `TestALeaderDoubtsItsMarksIfItsTimerStoodStillAndNotIfItWasPaused`. `sim`: `TestStallsWithTimersThatStandStill`.

**Cost.** No message changes. A machine that was only paused or suspended, or whose peer's timer leaps, also gives up its leadership. If a leader is lost at that moment with writes in flight, snapshots can end with `72000`.

**What is left.** An image of memory that resumes within a second, with its timer put forward, looks like a short pause. The promises name that assumption.
