# shoal torture blamed a node for Ctrl-C

**Found by** a model that tried Shoal as a newcomer.

**How it showed.** Ctrl-C could print that a node "ended by itself".

**Cause.** A terminal sends the signal to the nodes too, and the run went on judging while it wound down.

**Fix.** It notes no violation once it is interrupted. The verdict of such a scenario was already discarded, and the command still fails.

**Test.** `TestANodeThatEndsIsAViolationUnlessTheRunWasInterrupted`. A first test, which signalled the real command's process group, passed without the fix.

**Cost.** None.
