# A token that could only read could fill a node's temporary folder

**How it showed.** A multipart `POST /query` was written to disk, with no limit or deadline. A review of the last release found it.

**Cause.** The form was parsed from an unbounded body.

**Fix.** That body can have 64 KiB, and is parsed in memory. The console's statements and results count toward the memory budget.

**Test.** `TestFormOfAQueryIsNeverWrittenToDisk`.

**Cost.** None: the path takes only `CREATE DATABASE`.
