# Commits across ranges take the stamp of their decision

## The problem

Rows in several ranges must change at one stamp, while every range keeps closing and any replica keeps
answering reads.

## Options

Both were reasoned through. Only the second was built.

| Commit stamp | A reader that meets an intent at T |
| --- | --- |
| The highest of the intents' stamps | Cannot know whether the commit will land at or below T. It must wait for the coordinator, or abort it |
| The stamp of the `Decide` entry in the anchor's range | Reads the record at T, like any row, at any replica that has closed T. No record means a later stamp or none |

With the second, a read never waits for a coordinator and never writes, and the lookup gets hedging and
tiling for nothing. It costs the writer one Raft round before the lead starts instead of during it. In the
simulation a coordinator is killed at each half millisecond of a commit, and a reader of its rows still
answers within 20 ms.

## Traps

- A delayed copy of a `Prepare` can arrive after its request was committed and resolved, in a range that has
  no record of it. If its compare passes, resolving it would apply the change again at the old stamp. So
  `Decide` is stamped strictly above every true intent, and an intent at or above the decision is dropped.
- A one-range `Commit` whose outcome is unknown cannot simply be retried with intents after a split, nor
  reported as a conflict: a copy may still apply. The coordinator first proposes to abort it, which either
  finds the commit or fences it.
- Failing during `Prepare` is always a certain failure, even if a `Prepare` may have applied, because only
  the coordinator proposes to commit.

## Blocking

All ranges are prepared at once, so two commits can block each other. Preparing in key order would avoid
that, for one round a range. Instead the older commit aborts the younger at once, and the younger waits.
There is no sweeper for abandoned intents: whoever meets one finishes it. A record whose coordinator died
after the decision is never released, which leaks some tens of bytes.
