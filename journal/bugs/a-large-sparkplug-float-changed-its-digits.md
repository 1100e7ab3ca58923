# A large Sparkplug float changed its digits

**How it showed.** 123456792 became 123456790.

**Found by** a model that tested posts and brokers, as a lead from reading.

**Cause.** It was written with the shortest digits for 32 bits, and read as 64.

**Fix.** From 2^24 on, it is written exactly.

**Test.** `TestALargeFloatKeepsItsDigits`.

**Cost.** None.
