# A node that started again at once found its peer port in use

**How it showed.** Once in 40 runs of a new test, on a crowded machine. It could hit any test that restarts a node within one process.

**Cause.** The transport closed its listener on a goroutine that nobody waited for. `Accept` ends before that call has closed the socket, and a second `Close` returns at once.

**Fix.** `Transport.Close` waits for it. **Test.** `TestThePortIsFreeOnceCloseReturns`. **Cost.** None.
