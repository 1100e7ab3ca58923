# Replacing machines during an upgrade lost history

**How it showed.** Three of six machines with release 0.4.0 were replaced in turn by ones with 0.5.0. Every node was ready with two, then one, then no copies of some segments.

**Found by** a model that tested the operator's tools.

**Cause.** A new node waits until the census orders no more copies. A leader of 0.4.0 orders none for the first ten minutes of a holder's absence, and that release keeps history on nodes that are not its voters.

**Fix.** While any running node is of 0.4.0, a new node also counts the copies itself.

**Test.** `TestANewcomerBesideAnOlderReleaseWaitsForEveryCopyThatCanBeMade` covers the rule alone, since the suite has no program of 0.4.0. The whole procedure was run by hand beside that program.

**Cost.** Such a replacement takes ten minutes more, unless the old node is drained. Each `/ready` lists the weak segments meanwhile.
