# A cluster whose nodes restarted at new addresses did not come back

**Found by** a review of the last release.

**How it showed.** All nodes restarted with new addresses and a right `--join`. Each that started before its seeds stayed alone for ever, and with seeds that started 2 s late, all did.

**Cause.** A node greeted its seeds once, and a greeting told only those two nodes of each other. Others learn an address from the meta range, whose voters could not find each other.

**Fix.** A node greets its seeds again whenever a dial has failed or its own address is not on record. Both ends pass on the addresses that they have learned.
After a failed dial, the learned address and the one on record are tried in turn.

**Tests.** `TestAClusterComesBackAtNewAddresses` and `TestASeedPassesOnTheAddressesThatItHasLearned`.

**On the way.** Stopping once the node is registered was not enough: a node whose own address is unchanged looks registered while all its peers have moved.
A learned address also used to be forgotten at the first failed dial.

**Cost.** While any node is down, those that miss it greet their seeds every 2 s, or every 50 ms for each node of a larger cluster. The handshake has new fields.
