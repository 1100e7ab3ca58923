# Heavy reads kept going to a node with a slow link

**How it showed.** With one node's frames late by 400 ms, over a quarter of the fleet-wide queries on healthy nodes took that long. At 2.5 s, one in eight was refused.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Heavy reads are not hedged, and what was known of a slow node faded within seconds, so it was chosen again and again. The choice of a hub had the same fault.

**Fix.** A node whose last probe took 100 ms or more is far until a probe comes back quickly. Heavy reads count 16 times that round trip against it, and unhedged requests prefer the other hub. No work is repeated, and a far node is still asked if no other can be.

**What failed.** Counting the round trip only once: the cost of a healthy replica that already has many of a read's ranges can exceed it.

**Test.** `TestHeavyReadsKeepAwayFromANodeWithASlowLink`.

**Cost.** A few probes a second to a far node while such requests are made. Replicas that are 100 ms away take no share of a heavy read while a nearer one is well. Each asker still meets the slow link once.
