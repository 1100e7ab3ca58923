# The queue of 0.4.0's subscriber was stored twice

**Found by** a review.

**How it showed.** Twenty queued messages with no timestamp summed to 40.

**Cause.** That release subscribed to overlapping filters as they were given, and left no state to say so.

**Fix.** With a session and no state, a message may come once for each given filter that it fits. Further copies are kept as `repeat`. So are equal messages, if the state folder was only lost.

**Test.** `TestTheQueueOfASessionWithOverlappingFiltersAndNoStateIsSavedOnce`.
