# The parser overflowed a small stack

**How it showed.** Under `ulimit -s unlimited`, a reader's statement of 8 KB ended the node with SIGSEGV.

**Found by** a review of the last release.

**Cause.** The limit on nesting assumed 8 MiB of stack for PostgreSQL's C parser. A thread gets what `RLIMIT_STACK` says, and 2 MiB if that is unlimited.

**Fix.** A C constructor raises the threads' default to 8 MiB before Go starts any. The kernel sizes the first thread's stack, so a parse that finds itself there moves to another.

**Test.** `TestParsingDoesNotDependOnTheStackLimit` parses on the first thread and on another, under a limit of 512 KiB.

**What failed on the way.** Nothing.

**Cost.** One system call for each parse.
