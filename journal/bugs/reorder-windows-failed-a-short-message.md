# Reorder windows failed a short message

**Found by** a model that checked records of requests.

**How it showed.** With a window of 1 s, a message of two transactions got `40003` on an idle cluster.

**Cause.** The waits in the window counted against the message's 2 s.

**Fix.** A statement does not pass them on to the next.

**Tests.** `TestAShortMessageHasTimeForEachOfItsReorderWindows`.

**Cost.** Such a message's refusal can come later by the windows of its earlier statements.
