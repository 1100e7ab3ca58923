# A census deleted a third copy that had just been mended

**Found by** the census's own simulation, once history had moved to the voters.

**How it showed.** `TestCensusesDeleteNothingThatIsNeededAndEndWithEveryFileOnItsVoters` left a named file with two copies.

**Cause.** The file's range was silent, its damaged copy lay on a node that was going, and no other node could take one. The census called that copy surplus, since it was not sound. An older census's order then mended it.

**Fix.** No copy is surplus, sound or not, unless as many homes as there are copies, up to three, have the file.

**Tests.** That test, unchanged.

**Cost.** Such a damaged copy stays until a third node can take the file.
