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
after the decision was at first never released. Now the anchor's leader looks for such records once a minute. A record does not
say where its intents are, so it resolves from the anchor to the end of the keys. Storing the span would spare that broadcast,
but it happens once for each commit that a dying node had under way, and records that had already leaked have no span.

## Resolving in steps

One `Resolve` ended all of a range's intents, so 500,000 rows stalled the range's other work for 1.2 s. A limit on the command
needs every replica to choose the same intents, and the index was a list in the order of arrival, which a restart changes. It is now
a B-tree. Sorting the list once would itself have stalled the range (reasoned). A writer that meets an intent resolves only its own rows.
Otherwise the client that has just committed a million rows would wait for all of them before it could update one.

On three local nodes of a busy machine, beside 300 small queries a second on the same range: inserting 500,000 rows took 3.5 to 4.6 s,
and the small queries' p99 was 10 to 15 ms. Deleting a million took 9.9 s, with a p99 of 2.3 ms. The slowest was 54 ms, as
it was with no large commit at all.

That was with about ten cores a node. With two (`BenchmarkCareless/LargeCommits`), others' p99 was still 0.9 s, so the steps were not the whole
cause. We then made the statement yield while it gathers and sorts its rows, sent one command at a time, read a command's rows
through one iterator, and stopped keeping old values. The million-row `DELETE` then fitted a node of 2 GiB, but p99 stayed between 0.6 and 1.7 s
on a heavily shared machine. The likely cause is the collector: the rows are a gigabyte of small objects with pointers, in the statement, the unsaved
chains and the index of intents, and each cycle marks for 0.5 to 1 s of CPU, about once a second. The cure would be to keep them as
encoded bytes. It was not built.

## The rules in detail, as of 0.6.0

### Interrupted commits

A reader that meets an intent reads the record at its own stamp. No record means that the change is not visible. Once a pending one is 50 ms old, the reader asks the meta range.
For a disputed one it proposes only that the commit lie above its stamp, or after 4 s to abort.
