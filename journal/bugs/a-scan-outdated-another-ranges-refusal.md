# A scan outdated another range's refusal

**Found by** a model that traced [unexplained failures](failures-with-no-proven-cause.md), by reading, and then on real nodes with signals.

**How it showed.**

- A query met two ranges with no majority. They got it back after 1.2 and 1.45 s, and the query got `58000` for the second after 2.6 and 4.3 s. Release 0.4.0 gave it after 2.8 s.
- A listing in key order, of about 4 s, got `53000` in four tries of four when only the leader of its second range was paused.

**Cause.** A replica decides which ranges it cannot serve before it scans the others, and says so afterwards. The read then found that its trouble had lasted too long, and did not ask again.
An ordered read also started that time for a range that it had not reached, and would not ask for until it had.

**Fix.** The range in trouble has a call of its own, and no other scan runs on the read's goroutine meanwhile. An ordered read is in trouble only over its next key.

**What lost.** One more round after a long scan turned the false refusal into an answer, but a true one still came when the scan ended. Asking only for a range that is known to lack its majority did not help in the simulation, as the other's scan had begun before that was known.

**Left.** A read timed only the first range that failed it, which [was fixed later](a-recovered-range-put-off-anothers-refusal.md).

**Tests.** `TestAnotherRangesScanDoesNotPutOffARefusal`, `TestAnOrderedScanIsNotRefusedForARangeThatRecoveredBeforeItGotThere`.

**Cost.** A read of several ranges sends one more request in each round of trouble. A long listing is refused when it reaches a lost range, and no sooner.
