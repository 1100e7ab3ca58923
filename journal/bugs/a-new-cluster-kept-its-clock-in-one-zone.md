# A new cluster kept its clock in one zone

**Found by** the first run of ten times the load on 108 machines ([the runs](../figures-on-machines-0.7.0.md)). 0.6.0 has the same code.

**How it showed.** A zone was cut off under two minutes after the founding. The clock had no majority for the whole cut, so 9.8 of 24 million queries failed. None was wrong.

**The cause.** The first five machines to join were in the zones a, c, a, c and c, and they became the keepers. A cluster of over 64 nodes puts off a change that only spreads sound keepers for two minutes, since a returning zone keeps the meta range's leader busy. It had passed 64 nodes before the keepers were spread.

**The fix.** Within two minutes of a rise in the number of members, such a change waits 5 s.

| Option | Verdict |
| --- | --- |
| Never wait while one zone has a majority of the keepers | Reasoned. After a zone's loss one of the other two always has, so every return would stop the clock at its busiest |
| Do not wait at all after a join | Reasoned. The keepers would change many times while hundreds join |

That left the two minutes after a zone's return, and for a node that came to lead the meta range after the last join. The run was repeated with it, and no query failed. The order of joining differs from run to run, so that alone proves little.

**The second fix** replaced the count of members with one rule: a change that ends the clock's dependence on one zone waits 5 s, whatever the reason. That is the first option above, with a wait that outlasts [the burst of a return](../a-zones-return.md), which took three seconds on 270 machines.
Only changes that nothing depends on, such as of slow keepers, still wait two minutes.

**Cost.** The clock's brief stop comes 5 s after a return, when its servers may still be loading their copies. In two runs on 90 machines those seconds were no slower than the others.
In one run of 66 nodes on five cores, a zone that had been cut off for 22 s was ready 12 s after its return, with its keeper. Another zone was killed at once, and the cluster served on.

**The test** is `TestALargeClusterSoonSpreadsKeepersThatDependOnOneZone`. It replaces `TestALargeClusterThatHasJustGrownSpreadsItsKeepersSoon`, which required the two minutes where no node had joined.
