# A node that waited to join kept a lost machine's key valid

**Found by** a model that reviewed [the revoking of keys](a-drained-machines-key-stayed-a-members.md). No release had it.

**How it showed.** Two of three machines were emptied, and started again with their old keys before `shoal recover --lost 2,3`. They became members, so their keys were never revoked.
The reviewer saw it once. With the recovery 3 s after their start, it showed in three runs of three.

**Cause.** A key is checked at the handshake. A request to join then waits for the meta range for up to 8 s, and the recovery revoked its key meanwhile. A key counts as revoked only while no member uses it, so the registration undid that.

**Fix.** The meta range leaves out a new node whose key is revoked. That node asks again, and its handshake tells it to run `shoal certify`. Three runs of three now end so, and nodes with new keys still join.

| Option | Verdict |
| --- | --- |
| The node that admits checks again before each try | Its command can be under way when the range is revived |
| End a revoked key's connections at once | The same, and a drained node needs its 30 s |
| **Check where the registration is applied** | Chosen. Only cluster version 8 records keys, so earlier logs are applied as before |

**Cost.** Such a node exits, where it joined if its timing was right.

**Test.** `TestANodeThatWasWaitingToJoinCannotBringALostMachinesKeyBack`.
