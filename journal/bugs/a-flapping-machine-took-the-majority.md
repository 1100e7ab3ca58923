# One machine that kept coming back empty took the cluster down

**How it showed.** Found by a tester, a model that wrote none of the code. One node of three started empty three times, 3 s apart, each time with a new machine name.
The meta range and the clock both lost their majority for good, although two of their three members never failed.

**Cause.** The node's earlier lives counted as machines, so both groups grew towards five, with members that were down.

**Fix.** The meta range takes a fourth voter only while its three answer and five machines are live. The keepers become five only if five machines are live,
and each member of a larger set is called first, since gossip takes seconds to miss a node.

**Tests.** `TestTheMetaRangeTakesAFourthVoterOnlyWhileAllAreUp`, `TestKeepersDoNotGrowOntoNodesThatAreDown`.

**Cost.** Both groups stay at three while a member is down, until it returns or is replaced.
