# Servers in place of hubs

## The question for real machines

On one-core machines whose packets have a real cost, is every second's p99 under 100 ms through sudden jumps, a machine's loss, and a zone's loss and return?
One machine cannot say: its packets cost a fifth as much, nothing pauses its nodes one at a time, and losing some of them loses no capacity.
The smallest cluster with enough spare machines for seven servers of each share in each zone is 90, at `--scale 0.3` and 10,000 queries a second.

The first pair of runs left a second question: what makes up a typical second's p99 of 72, of which the log could not tell the clock from the network? 45 machines at `--scale 0.1` give each server the same work, and can tell.
