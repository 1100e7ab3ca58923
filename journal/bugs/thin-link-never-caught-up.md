# Over a thin link a replica never caught up

**Found by** a review of the last release.

**How it showed.** Four snapshots of 24 MB in all, over 8 Mbit/s, had not arrived after 100 s, and the link stayed full. At 3 Mbit/s, every piece of history was thrown away as it came.

**Cause.** A pull was repeated every 300 ms, and each repeat sent the whole chunk again. The copies delayed the next chunk until the snapshot's fixed 5 s were up.
A piece of history had a fixed 2 s.

**Fix.** A repeated pull gets only a marker, on the same ordered lane as the chunk. A receiver that gets the marker first has lost the chunk, and only then is it sent again.
Both time limits follow the measured round trip of large frames, late ones included. A sender that has given a snapshot up says so.
Followers had the same two flaws: their pause before a resend, and their limit for a piece, now double.

**Tests.** `TestReplicasCatchUpOverAThinLink`, `TestALostChunkIsSentAgainSoon` and `TestChunksThatAreOnlySlowAreSeldomSentAgain`.

**On the way.** A longer pause before a resend only moves the speed at which it fails, and slows the repair of a real loss.
Limits that double at every miss would let a peer whose bulk lane is dead hold a snapshot's slot for minutes.

**Cost.** Two new peer messages. A lost chunk takes one more round trip.
