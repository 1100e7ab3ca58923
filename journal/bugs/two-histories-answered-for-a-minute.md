# Two histories answered for a minute after they had met

**Found by** a model that tested the fix for a lost history with its own majority.

**How it showed.** The lost history's nodes started first. 25 s after the others had, three nodes still counted 10 readings and three 20.

**Cause.** The lost leader had found itself in its own history's directory, and did not look again for a minute.

**Fix.** For a minute after any node has come up, a leader looks at each sweep.

**Test.** `TestALeaderLooksForRivalsAtEachSweepAfterANodeHasComeUp` checks the new schedule. Only real nodes showed the old one to fail.

**Cost.** Twelve small requests for each range in that minute. Both histories still answer until the next sweep after the directory has prevailed, [as before](a-lost-history-with-its-own-majority-went-on.md).
