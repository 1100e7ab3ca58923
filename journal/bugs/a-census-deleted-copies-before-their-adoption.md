# A census could delete a restore's copies before their adoption

**How it showed.** Only in a test of the census. On real nodes the window is one round of Raft.

**Found by** a model that read the changes to history.

**Cause.** Once one range had adopted a file that two share, the copies on the other's voters were surplus. That range could then name a file which none of its voters had, until they fetched it again.

**Fix.** While any table is being restored, no copy is surplus before its file's deadline.

**Tests.** `TestARestoredFileKeepsItsCopiesWhileAnotherRangeMayAdoptIt`.

**Cost.** An upload's first holder keeps its copy for a minute longer, and a second for each MiB.
