# An advisory lock was refused late

**How it showed.** Without the clock's majority, each function that takes an advisory lock was refused after 3.0 to 3.1 s, and not within 2 s.

**Found by** a model that checked the promises under faults.

**Cause.** A wait for another session must not count toward the deadline, so each attempt got a new one. But so did the first, after the statement had already waited for the clock.

**Fix.** Only an attempt that follows such a wait starts afresh. The refusal now comes after 1.85 s. Of the other callers of `Afresh`, only [building an index](building-an-index-waits-through-an-outage.md) was seen to refuse late.

**Test.** `TestAnAdvisoryLockSharesTheDeadlineOfItsStatement` and `TestAnAdvisoryLockHasANewDeadlineAfterItsWaitForAnotherSession`.
