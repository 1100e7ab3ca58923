# The search of 3,000 seeds filled whatever memory it had

**Found by** a model that tested 0.6.0, in a commit that raised the limit with no cause (K875).

**How it showed.** The heap stood at its limit of 12 GiB, and the search once took minutes.

**Cause.** No seed. A router's `sync.Pool` is part of its struct, so the runtime keeps a finished run until the second collection after it. Of 2,292 MiB after 40 seeds, one collection left 425, and the next none.
The test set the next goal at eleven times what was live, so it grew with each collection: 40, 208, 528, 1,465, 4,190 and 11,290 MiB. A node has one router, and is not affected.

**Fix.** The search collects at a fixed size, of 128 MiB for each core and 512 more. On four shared cores, 3,000 seeds then took 152 s and under 1 GiB, with 4% in the collector. CI sets no limits for it.

**Test.** `sim`: `TestSeeds` itself.
