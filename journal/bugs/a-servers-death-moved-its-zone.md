# A server's death moved most of its zone's quiet nodes

**Found by** a model that read the changed tests of 0.6.0 (K867).

**How it showed.** Among 600 nodes whose servers keep no copies, one server's death sent 141 of its zone's 200 nodes to a server that they had no link to. An earlier test had allowed 60.

**Cause.** A node picks its servers by seat, and seats went by rank, so all later ones shifted.

**Fix.** Rank still says who serves, but those who stay keep their seats, and a newcomer takes the empty one. So do relays. Rendezvous hashing was not needed, and would spread the nodes less evenly.

**Test.** `TestOneLossMovesFewNodes`, with the old limit of 60, for a quiet node, two servers and a relay.

**Cost.** None. A team that grows or shrinks still moves most nodes.
