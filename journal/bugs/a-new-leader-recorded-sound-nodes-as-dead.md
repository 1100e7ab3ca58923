# A new leader of the meta range could record sound nodes as dead

**Found by** a model that read the code of a zone's return. It has not been seen in a run.

**Cause.** A node that was cut off for `--dead-after` takes all other zones for dead until their gossip arrives. Raft can make it the meta range's leader before that, and the leader records deaths in `shoal.events`.

**Fix.** A leader hears most of its voters. While its gossip says otherwise, it records nothing.
Waiting for some seconds after any cut was not chosen: a node that is the last one left always counts as cut off.

**Test.** `TestALeaderWhoseGossipIsFromACutRecordsNoDeaths`.

**Cost.** None.
