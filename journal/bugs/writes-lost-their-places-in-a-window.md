# Writes lost their places in a reorder window

**Found by** two models that tested the fixes (N1000, N1001, N1024). No release had these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two posts differed about one status, and 300 good readings of the second were late | The whole write went in a later command | Only its readings of that sensor and time are left out, and its sender is told that they are held. It then checks them as it does any held ones |
| The same, with no dispute at all | Sensors of one name in two tables counted as one | A moment has its table |
| An `INSERT` under an advisory lock made older readings late | It skipped the window, lest its lease fail the others | It waits. The command takes the earliest lease, and a write whose lease has under 3 s left goes by itself, afterwards |

**Cost.** If a merged command takes over 2 s to be logged, a lease can still fail the writes beside it with 503. They can be sent again.

**Tests.** `TestOnlyTheReadingsThatDifferAboutAStatusAreLeftOut`, `TestAWriteUnderALeaseIsMergedUnlessThatIsAboutToEnd`, and as before `TestPostsThatOverlapPartNoValueFromItsStatus`.
