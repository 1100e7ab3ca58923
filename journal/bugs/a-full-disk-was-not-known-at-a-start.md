# A full disk was not known at a node's start

**Found by** the test that runs each kind of work on a full disk, at its first run.

**How it showed.** A node was restarted on a full disk, and at once given a large deletion. It used up its reserve, and had served nothing five minutes later.

**Cause,** by reading and by the test below. A leader learned what the disks can lend only from gossip, its own included, and took no word for no limit. Its first look at the disk also ran beside the first requests.

**Fix.** A node measures its disk before it serves. A voter of which gossip has said nothing is taken to have a disk like the leader's.

**Tests.** `TestFullDisksRefuseALargeDeletionFromTheMomentThatTheirNodesStart`, and `TestAFullDiskCanBeReadAndEmptiedAfterEachKindOfWork`. The latter now also lets the node save its rows before it fills the disk, since another program that takes that room is a stated limit.

**Cost.** For about a second after its start, a leader with a full disk refuses new data even if the other voters have room.
