# A long backlog timed out while the node delayed it

**How it showed.** A post of 1,000 MiB got 503 after 124 s, beside queries.

**Found by** a model that tested posts and brokers.

**Cause.** One deadline covered the whole body, and so the saving of its earlier parts.

**Fix.** Each part of 64 MiB has its own.

**Test.** `TestTheTimeOfSavingDoesNotCountAgainstTheSender`.

**Cost.** A slow sender of 1 GiB can hold its memory for 16 such times.
