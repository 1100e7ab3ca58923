# A node with an old disk never rejoined if every node that it knew had been replaced

**How it showed.** Each of three nodes got a new disk in turn, and then one got its first disk back. It refused everything for good, though its `--join` list was right.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A node's view is brought up to date by peers that gossip with it. This one beat only to ids that were gone, and the others do not probe a node whose place has been taken. Its greetings exchanged only addresses.

**Fix.** A greeting that meets a node which the view does not list has the view fetched from that node.

**Test.** `TestAnOldDiskRejoinsThoughEveryNodeThatItKnowsHasBeenReplaced`.

**Cost.** One request for each such greeting.
