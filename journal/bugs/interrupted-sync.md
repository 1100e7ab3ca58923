# A signal could make a sync look failed

**Found by** a model that reviewed the design, from the source of Go's `File.Sync`.

**How it showed.** It was not seen. On one thread, and a file system whose `fdatasync` can be interrupted, a signal would have counted as a failed disk.

**Cause.** `cpu.Disk` makes that call itself, and returned `EINTR`.

**Fix.** It repeats the call after `EINTR`, and after nothing else.

**Tests.** `TestASyncIsRepeatedAfterASignalButNotAfterAFailure`.

**Cost.** None.
