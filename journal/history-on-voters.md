# History lies on its voters

## The problem

Release 0.4.0 placed [segments](segments.md) by bins, apart from their ranges. That made repairs and moves quick. It also gave history a second placement, health and readiness, each with weaker rules than those of replicas.
Testers lost history in four ways that came from this, and found two more in which the status hid the risk. In one, a range kept its majority and lost its readings, which the first promise forbids.

## Options

| Option | Verdict |
| --- | --- |
| Mend the bins: machines, zones, a shorter wait | Any three nodes of a large cluster could still hold the only copies of some range's history |
| A bin for each set of voters | A file's bin is in its name and its entry, so every move would have to rename files through the log |
| Files follow voters, and a learner votes at once if the other two have them | Keeps repairs at 30 s, and keeps the promise. But a range with three voters would no longer be whole, so readiness, drains and the status would each need a second test. Every node that takes a repair would be unready for as long |
| Use the replicas' own notion of incomplete history | Such a voter helps to commit nothing, so a slow copy would stop writes |
| **Files follow voters, and a learner votes once it has them** | Chosen. What is true of a range's voters is then true of its history |

## The rule

- The leader names a file once a majority of the voters have synced it, in each half of a joint configuration. The proposal carries the description that it was placed for, and is refused after any change. A restore's files take the same way.
- The leader enters a joint configuration only if the new voter has every file, at least half of the new voters do, and no command that names a file is in flight. It asks the members, and trusts their answers for a second.
- Each replica fetches what it lacks, from whoever has it. That is also the migration of what 0.4.0 placed elsewhere. It changes no stored format, so it does not wait for the cluster's version.
- A census deletes a copy on another node once all the voters have theirs. If one has no room, it leaves three copies. A node never deletes, as surplus, a file that one of its replicas names.

A file that no member has holds up no change, or one lost file would stop every repair of its range. Nor does a node of 0.4.0, which would never fetch it. Files that only snapshots or backups need stay where they are, unless their node is drained.

The seeded simulation gives each file to a bare majority, lets voters lag, and checks that every majority has it.

## What it costs

- A lost voter is replaced only when its history has been copied. Until then one more failure stops the range, as it did up to 0.3.0. By arithmetic that is 22 minutes for each TB of the lost node, on 12 nodes at the default rate.
- A move copies history, so the balancer counts it in a range's size, and large ranges move less.
- A line's history on disk must fit one node. The pieces of a line share their files, so cutting it would free nothing.
- While a voter is down, a new file has two copies, as the log has. Another machine used to stand in.
- In a cluster of over three nodes, a restore writes each file to one node first, and its voters fetch it from there.

None of these was timed. A seal no longer waits long for its slowest holder, or fails for one that the leader cannot reach.

## The rules in detail, as of 0.6.0

### Segments

**Every voter has every file that its range names,** so history survives the same failures as the log:

- A file is named only once a majority of the voters have it. The command is refused if the voters have changed since.
- A replica fetches the files that it lacks, from any node that has them. Its node is not ready while a voter lacks one that some node has, or may have.
- A learner becomes a voter only once it has them all. No change of voters leaves a majority that lacks one.

Every five minutes, and sooner after a fault, the meta range's leader takes a **census**: it compares the files that nodes hold with those that ranges name. A copy on a node that is no voter is deleted once all the voters have theirs, and have read them through for that purpose. Copies of a file that is in a bucket wait likewise for its object to be read. If one voter has no room for a file, three copies stay.
Once one of the ranges that share a file has written its part again, the census has the others do so too, since no deletion could reach that part. That waits for room, as a merge does. To learn which devices an object in a bucket has, the node reads its index once.
A new file must be named by a deadline. One that no range names after that is deleted half an hour later, or at once if much room is to be gained. A node keeps those of its replicas that have no leader, or [another history](../docs/operate/recovery.md#two-histories). A node tests the disk of its copies every five seconds, and stops if that fails.
