# A DELETE of readings outlasted its advisory lock

**Found by** a model that read [the earlier fix](a-commit-outlasted-its-advisory-lock.md).

**How it showed.** On a real node whose lease had run out, and which had yet to learn that the lock was gone, a deletion went ahead. So did the keeping and the removal of rejected readings. That is the state of a node that stands still between its check and its sending. It was forced in a test, and not shown with separate processes.

**Cause.** Only a Write, a Commit and a Decide carried the lease. And a lock that was taken before finalizing never got one.

**Fix.** A Delete takes the same guard, with the newest lease at each sending, and a Reject or Unreject takes it in the Write that it holds. The edit that raises the cluster's version gives each held lock a lease, which its renewals then extend.

**What remains.** Until finalizing, no command of readings has a field for a last stamp, and 0.6.0's replicas refuse a kind that they do not know. A command that has left its node cannot be called back, and nothing bounds how long the node stands still before it leaves.

**Tests.** `TestNoChangeOfReadingsOutlastsTheLeaseOfItsAdvisoryLock`, `TestFinalizingGivesALeaseToAnAdvisoryLockThatIsHeld`.

**Cost.** None without a lock. A deletion that its lease overtakes gets `40003`.
