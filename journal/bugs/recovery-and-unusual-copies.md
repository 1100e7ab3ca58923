# Three kinds of copy that a recovery mishandled

**Found by** a tester, a model that wrote none of the code, by reading.

| Copy | What happened | Now |
| --- | --- | --- |
| Broken, and newer than the survivor | The new generation could be less than 1,024 above it, so its blocks of lost writes could pass for the new history's | The leap starts from it too. `TestARevivalLeapsFromTheGenerationOfABrokenCopyToo` |
| Missed a split, of which another piece lives on | It is not revived, so the rest of its span stays unavailable | Open. `TestASurvivorThatMissedASplitIsRevivedForThePieceThatIsGone` is expected to fail |
| Made at different moments, between which a range moved wholly | No copy has the range, though the docs said that any moments will do | Nothing can bring it back. The plan reports it (`TestARangeThatNoCopyHoldsIsReportedAsGone`), and the docs say how to avoid it |

The second needs a revival that also splits the replica, drops the piece that lives on, and may take a new range id, all in one save. A crash between separate steps would leave two ranges for
the same keys. That was not built. The refusal deletes nothing.
