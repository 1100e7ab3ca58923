# Heavy queries waited for one node with a slow link

**Found by** a model that checked a record of clients' requests, with the checker's fault `lone`.

**How it showed.** When one node's messages took 2 s longer, 44 of 4,689 queries of the whole fleet through the other two waited for it, or got `53000`. With a slow hub, one waited too.

**Cause.** Any message counted as a sign of life, however old its request. So the node's first late answer ended the suspicion before a probe had been timed,
and while old answers kept coming, no call to it was found quiet. Heavy reads were never hedged.

**Fix.** A read that may take any time watches its link until the node has answered something that was sent later. After 100 ms without that, the node is probed, and 100 ms later the read is hedged.
It is hedged at once if an older probe shows that the link has become slow. Both times grow by twice the round trip of a link that was known to be slow.

Keeping heavy reads off a suspect until a probe is timed was not built. In the simulation, a hub whose link slows down little by little held reads up too, and such a node is never quiet.
A hedge was chosen over a stall, since a fetch may give up on a stalled call, and must not on a long scan.

**Tests.** `TestHeavyReadsDoNotWaitForANodeWhoseOldAnswersKeepComing`. Four of its eight cases fail without the fix: a replica that is slow at once, and a hub that slows down gradually, at both delays. With it, the slowest read takes 298 ms.

**Cost.** A node that takes over 100 ms to answer a probe may have a heavy read repeated elsewhere. The retry budget pays for those probes and hedges. The effect on throughput was not measured.

**Undone, and put back.** That fix and its test, `8f505b05`, were undone. Two tests of slow reads from a bucket failed once on a crowded machine, and its hedge was suspected. Both symptoms have since [been shown without it](a-census-filled-the-cache-of-the-bucket.md).
0.7.0 has both again, in `gather/link.go`. The same four cases fail without it, and the slowest read takes 302 ms with it.
