# A message of serial INSERTs ran out of time

**Found by** the model that fixed [short waits for a sequence](short-waits-for-a-sequence-added-up.md), as what that fix left.

**How it showed.** While distant nodes kept a sequence busy, a message of eight single-row `INSERT`s got `53000` with no outage.

**Cause.** Each statement changed the counter by itself, and a message of up to ten has 2 s in all.

**Fix.** An `INSERT ... VALUES` that reads no table draws also for its repeats that have already arrived behind it, in a text or a pipeline. So the message waits once, and keeps its deadline.

**What lost,** by reasoning. Excusing the waits would make the message's refusals late. Doubling the draws takes four changes for eight rows, which is still too long.
Drawing for any later statement would leave gaps, and could give a row a lower value than one that a query in between had seen.

**Tests.** `TestAShortMessageOfSerialInsertsOutlastsABusySequence`, `TestRepeatedInsertsShareADrawAndLeaveNoGap`, `TestOnlyRepeatsThatHaveArrivedAndFollowAtOnceAreCounted`.

**Still open.** A short message of different statements, whose healthy steps take over 1.85 s in all, is still refused. `TestAShortMessageOfDifferentInsertsOutlastsSlowSequences` is expected to fail.
It cannot both run on and be refused within 2 s of its arrival, [as any request cannot](../one-deadline.md#one-rule-for-late-refusals).

**Cost.** If one of the repeats fails while others draw, or cannot be bound, the values of the rest are skipped.
