# Readings that were given up showed just after a recovery

**Found by** `TestHistoryThatIsGivenUpGoesAtOnceAndStaysWhenItIsLoadedAgain`, which failed now and then, and is unchanged.

**Cause.** The deletions of `shoal recover` could be stamped ahead of the clock. A query just after it then still showed each sensor's last lost reading.

**Fix.** It returns only once the clock has reached that stamp (`2ee5aefa`).
