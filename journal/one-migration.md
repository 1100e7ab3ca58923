# One migration, before clients are served

## Problem

Release 0.5.0 served at cluster versions 5 and 6, beside nodes of 0.4.0, and with the history of 0.3.0 still in Pebble. That took 31 checks of the version in 12 packages,
a search for holes inside the replica host, and states that tests seldom reached. Four known issues lived only there: a recovery that miscounted roll-ups, a `DELETE` that split
replicas, a restore that kept an overwritten text, and answers without a block that only a silent voter had.

## Design

`server/migrate` runs on every node, and the node refuses clients until its own replicas are sealed and the cluster is at version 6. It stores nothing: each round looks at what is left.
A replica with a hole asks every voter, leaders seal, and the meta range's leader raises the version last. The peer port is open throughout, so `shoal recover` and `shoal vouch` work.

| Question | Options | Chosen |
| --- | --- | --- |
| When? | Offline, before the node starts | No. Replicas must name the same segments, and comparing blocks needs running peers |
| | Raise the version at the start, and seal while serving, as 0.5.0 did | No. Holes would stay in consensus, the router and the balancer |
| | Serve nobody until both are done | Yes. Who cannot stop for that long goes through 0.5.0 |
| Who vouches for a first seal? | Every voter, as before | No. One node that does not return would keep the whole cluster closed |
| | A majority, as for any seal, and none that answers may differ | Yes. A replica that is not holed has proved its blocks by their summaries, or has asked every voter |
| How does a silent voter keep its place? | Hold the balancer back | No. The replica host ends moves and demotes by itself |
| | `HasHistory` is false for a range that is not sealed | Yes. It is one line, and every change of voters asks it |
| A dead member last ran 0.4.0, so the meta range refuses version 6 | Relax that check | No. A replay of an old log would then accept a finalizing that was refused |
| | A new command | No. A node of 0.5.0 may rejoin at version 6, and must read it |
| | Register that member again, as one that needs version 6 to return | Yes. It is true, since its peers refuse anything older |

Below version 6 all peers run this release, so recoveries and background work use version 6's commands there too. That is why no check of the version had to stay.

## Numbers

Four sensors with 26 million readings of 0.3.0 (201 MiB), on two of three nodes that shared four cores of a busy machine: clients were served 5.1 s after `shoal vouch`, with the same count and sum. That is one run.

## What stayed, and why

- **The pull of blocks after a snapshot** (`replica/history.go`). A lagging voter needs it during the migration. A voter that waits for blocks helps to commit nothing, and the pull's answers also
  carry the news that ends two deadlocks of that rule. The simulation, the power-cut harness and some 20 tests of the host cover it. Moving it meant a new protocol with none of that cover, in the round that also changed the quorums.
- **The reader of blocks in views, the archiver in appends, and the old kinds of log entry.** The seal reads through a view, and an old log is replayed under Raft, where each replica must do what the others did.
  A sealed range reaches none of them.
- **The refusal of 0.1.0's backup command.** I deleted it, and that command then reported success with no text readings.
- **`segments.Judge` and `readings.Foresee`.** Only tests call them, but from other packages, so they cannot move to a test file.

## Wrong guesses

- I wrapped a range's history for the host, and a type assertion then skipped the first check of 0.2.0's folders in silence. The voters' digests differed and nothing was sealed, so the new tests hung where they could have lost blocks.
- I expected two of three nodes to migrate unaided. No earlier release leaves a life, so they count as rebooted, and wait for the third or for `shoal vouch`.
  Comparing the anchor's time with the machine's boot would spare that, but a restored machine with a slow clock would pass.

## The rules in detail, as of 0.6.0

### History of earlier releases

Releases up to 0.3.0 kept history in Pebble, as blocks on every voter. The [migration](../docs/operate/upgrading.md#stopping-all-nodes), in `internal/server/migrate`, ends that before the node serves clients.
A sensor's first seal takes all its blocks, about 32 MiB at a time, and Pebble then frees them. Merging the new files takes extra disk for some minutes, which can triple a small history.
A range keeps its voters until it is sealed. One that catches up by a snapshot pulls the blocks that it lacks from a peer.

A replica checks the blocks that it has pulled against their hourly summaries, and so does the first start on a folder of 0.2.0 or earlier. One that lacks some has a **hole**, and seals nothing.
Summaries prove nothing after a retention or a correction, so such a range is *doubted*. Either way the migration asks the other voters in turn, until one is sure of its blocks or all have answered.
It waits for a silent voter until an operator gives that up. Only an operator gives up blocks that all voters lack.
