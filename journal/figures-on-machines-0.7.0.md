# 0.7.0 on separate machines

## The questions

1. What makes single seconds slow on the twelve four-core machines that the guide recommends, when a machine and then a zone is lost? 0.6.0's were never traced, and nodes on one machine lose no capacity and pay little for a packet.
2. What is the burst in the first seconds of a zone's return? 90 one-core machines are the fewest that have shown it.
3. After the changes, and beside 0.6.0 with the same client: how do the twelve do through each fault, three times?
4. On the most one-core machines that can be had: does a first load of 1,024 posts at once finish, and where does the time go, calm and through each fault? Cold links and hundreds of servers exist only at that size.
5. Do 108 four-core machines hold ten times the load through a zone's loss, now that the generator can judge that? One machine cannot generate it.
6. Do fewer bare acknowledgements, or rarer rounds of the clock, give one-core servers room? A packet costs a tenth as much on one machine. 90 machines can tell, with the variants taking turns.
7. What do a jump and a zone's loss wait for far above Veltra's load? 54 four-core machines at five times have the work of the 108 at ten, for half the price.
8. What do garbage collections and changes of the number of threads cost a four-core machine whose host is busy? Seconds with a collection had two to five times the slow queries there, which no quiet machine shows.
9. Before the one run on the most machines: do offers end the stall of the first load, and what does a zone's return still cost? Both showed only on hundreds of machines, and cold links only above 256, so 270 are the fewest.
