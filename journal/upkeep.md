# One runner for background jobs, and three large types cut

**Problem.** The design review counted 42 fields and 132 methods on `node.Node`, 44 and 145 on `sql.execution`, and 39 and 146 on
`segments.Service`. Each new job or feature added to one of them. Node's jobs had six loops of their own, each with its own logging.

## Jobs

A `upkeep.Job` is a value: a round, a period, a place and a message. The runner gives each a goroutine.

| Option | Outcome |
| --- | --- |
| One goroutine that runs all jobs in turn, as the old sweep did | Not built. The search for deleted texts had already left the sweep, because it may wait long for history. Building an index would too |
| An interface for jobs | Not built. Four jobs have no state, and are a closure |
| Give each round the replicas' status | Not built, as half of the jobs need none. `OverReplicas` fetches it. A node now asks its host four times in 5 s, where it asked three times |

Two jobs look as if they belong to the elected node, and do not:

- Ending lapsed leases times them on every node, so that a new leader need not start counting again.
- Committing cutoffs stays in the expirer's round. As a job of its own, the leader would see its own cutoff a round later.

What changed: a failure of one part of the old sweep no longer puts off the finishing of abandoned commits. That and the forgetting
of verdicts run on the minute, where they ran 65 s after the last time. Both go by stamps, so an early first round is safe.

## The execution

My first sketch gave the sequences' type an interface to its statement, for rights, pausing and the rows of an INSERT. That would
have been the execution under another name. So `sequence.Draws`, `audit.Statement` and `backup.Restore` hold state and rules and take
plain values. The execution keeps the admission, which needs its rights and snapshot. All are held by value, and allocate nothing until used.

| Allocations a query | Before | After |
| --- | --- | --- |
| `Query/prepared`, `unnamed`, `pasted` | 4, 8, 7 | 4, 8, 7 |
| `ByKey/small/lookup`, `update` | 87, 173 | 87, 173 |

`pasted` first seemed to go from 11 to 19. The cases run in a map's order, and one that follows `new` pays for a plan. Run alone, they are equal.

## Segments

The parts stay in one package, since the pinned formats name its types. They share `env`: the node's configuration, replicas and members.
Calls between parts go one way. The only state that flows back is the archiver's list of confirmed objects, which the census owns.

## Words that stayed

- A merge's right range is now *merge-locked*. The plain verbs that I tried (park, yield, resume, fence) all mean something else here.
  `recovery.Copy` keeps its fields `Frozen` and `Thawing`, since gob matches them by name with the last release's.
- `Purged`, `Reclaim`, `Redact` and a backup's `outline` are names in stored formats.
