# A new cluster kept its clock in one zone

**Found by** the first run of ten times the load on 108 machines ([the runs](../figures-on-machines-0.7.0.md)). 0.6.0 has the same code.

**How it showed.** A zone was cut off under two minutes after the founding. The clock had no majority for the whole cut, so 9.8 of 24 million queries failed. None was wrong.

**The cause.** The first five machines to join were in the zones a, c, a, c and c, and they became the keepers. A cluster of over 64 nodes puts off a change that only spreads sound keepers for two minutes, since a returning zone keeps the meta range's leader busy. It had passed 64 nodes before the keepers were spread.

**The fix.** Within two minutes of a rise in the number of members, such a change waits 5 s.

| Option | Verdict |
| --- | --- |
| Never wait while one zone has a majority of the keepers | Reasoned. After a zone's loss one of the other two always has, so every return would stop the clock at its busiest |
| Do not wait at all after a join | Reasoned. The keepers would change many times while hundreds join |

**What is left.** The two minutes still hold after a zone's return, and for a node that comes to lead the meta range after the last join. Losing the zone with three keepers then stops the clock until it is back.

**The test** is `TestALargeClusterThatHasJustGrownSpreadsItsKeepersSoon`. The run was repeated with the fix, and no query failed. The order of joining differs from run to run, so that alone proves little.
