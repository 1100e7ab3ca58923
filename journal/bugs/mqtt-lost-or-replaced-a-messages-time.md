# A message's time was replaced, or cost its readings

**Found by** public reports.

**How it showed.** `"time": 12.5` beside `ts` left only a refused line. A time under `date_time` was replaced by that of arrival.

**Cause.** Four keys were times, always, and no other ever was.

**Fix.** The best key that holds a time gives it. Readings whose time is unreadable, contested or perhaps elsewhere are rejected as `doubtful time`.

**Test.** `TestAMessagesTimeIsItsOwnOrItIsSetAside`.
