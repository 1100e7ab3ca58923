# A young snapshot ends after reboots

**Found by** a model that checked the record. It is still open.

**How it shows.** A range's leader and another voter reboot with a write in flight. A transaction or cursor whose snapshot is from that moment gets `72000` from the range, though it is under 30 s old.

**Cause.** A reader may [pass a late write](../closing.md) by a mark that is only in memory. After the reboots nobody knows whether one did, so the range refuses the stamps at which two readers could disagree.

**The attempt.** [A patch](../attempts/no-mark-passes-a-write.patch) lets no mark pass a write, so that no stamp is ever uncertain. The snapshot then survives the reboot of all voters, and 200 seeds of the simulation lose no read and give no wrong answer.
But readers wait for disks again. These are the p99s of the worst 10 s, in ms, from `scripts/bench-event disk-stall` on an idle machine with 32 cores, with three runs of each in turn:

| | Calm | Stalls of 300 ms | Stalls of 1 s |
| --- | --- | --- | --- |
| `ae4e813a` | 6.4, 6.2, 6.1 | 6.5, 7.2, 7.0 | 13.4, 12.4, 13.1 |
| With the patch | 5.7, 6.1, 6.0 | 360, 340, 305 | 1,032, 1,045, 1,032 |

Writes must never block queries, and a stalled disk is far more common than two reboots at once. So the patch was not merged, and the error stays.

**Why no design has both.** Take a write `W` with the stamp `s`, and the sync that makes `s` final. That sync can stall, and its node cannot tell whether it has reached the disk.
Compare two runs in which it has. In the first it returns at once, and a reader at `T`, above `s`, sees `W`. In the second it does not return, nor does any later one, and a reader at `T` must not wait.
That reader cannot be shown `W`, since for all its node knows a power cut would take `W` away. So it misses `W`. Now all voters reboot. Their disks are the same in both runs, and the same reader asks again.
Whatever the range answers is wrong in one of them.

More syncs before a write is shown only choose another sync for that argument. A reader that remembers what it has missed helps only itself: one that has not yet read the range can still order two writes differently from it.
To hold the clock below `s` keeps readers going, but lets one range's disks stop every write of the cluster.

A feed's position is such a snapshot: it says that its reader has had all up to `T`. In the second run that reader has missed `W`, and in the first it has not. Going on would skip `W` or repeat it, so the position ends.

**What would narrow it.** A mark that passes a write could count only once all three voters hold it. Any one voter that has not rebooted would then know enough. But while a voter is down or paused, readers would wait for every slow sync,
unless the log first excused that voter. That is a new kind of entry in the part that is hardest to get right, and it does nothing when all three reboot. It was not built.

Reboots in turn could meet it too: a node that is no keeper was `/ready` half a second before the clock had passed the marks that it may have forgotten. It now waits for that, which `TestARebootedNodeIsNotReadyWhileMarksThatItForgotAreAhead` checks.

**Test.** `TestAYoungSnapshotOutlastsRebootsWithAWriteInFlight`, which is expected to fail.
