# What stalls a small query on two cores

## The problem

With the [scheduler](scheduler.md) in place, half of the careless loads still took other users' p99 far past 10 ms, and a quiet machine did not change that.
Profiles showed nothing, as the cause of a stall is seldom where the time goes. So the benchmark learned `-traces`. From each trace I listed every run of a goroutine over 3 ms with
its stack, every assist of the collector, and every wait in Go's run queue. Nearly all stalls had one of seven causes, and none of those belonged to one load.

Figures are p99 in ms, from single runs of `internal/tools/bench/careless` on eight cores of their own. A small query crosses a node's scheduler about eight times,
and a connection sends one every 10 ms. So a wait of 2 ms at each hop is enough to queue, and p99 then reaches hundreds.

## The causes

| Cause | How it showed | Cure | Effect |
| --- | --- | --- | --- |
| Go starts marking as late as it can, and a burst then makes every allocation mark | Raft's loop and the transport assisted for 20 to 100 ms | Go's goal is set twice as far off, and the node collects halfway there | Idle cursors 42 to 9 |
| Collapsing a huge page takes 11 ms, and holds up every page fault | Runs of 30 ms in code that does nothing | It rests far longer | Large sorts 14 to 5, with it off |
| One sync of 90 MB | Raft's sync took 150 ms, on all nodes at once | Pebble's files sync every 2 MiB | Updates of a large row 195 to 14 |
| Loops that are no task: applying rows, saving them, reading a large frame, scanning rows that are hidden | Runs of 10 to 20 ms, two at a time | `cpu.Pacer`, and a yield in the scan | Large commits 1,070 to 40, with the next row |
| Dear tasks kept the collector to a quarter of the cores | Marking took up to 1.1 s | The dearest wait for it | Stalled readers 148 to 50 |
| A long `memmove` cannot be interrupted, and the collector spins on the other core until it ends | Both cores gone for 200 ms | `cpu.Grown` everywhere, and statements stay in the buffer that they arrived in | Long `INSERT`s' worst query 353 to 60 |
| A task that hands its core to the next starves that thread's run queue, and a thread steals only when its poller is empty | The clock's messages were ready for 5 to 20 ms | Competing users poll four times a millisecond, and at times wait 10 µs, so that Go looks at the other thread | 100 clients in tight loops 1,188 to 13; stalled readers 17 |

The last was the surprise. A yield wrote to a pipe and waited for the poller, which therefore always had something to report, and Go never reached the step at which it steals. I had also taken
a yield to cost 20 µs and rationed it. It costs 2, and the kind that lets Go steal about 40.

## Single cases

**`IN` lists.** Planning 300,000 items took 5 s and 400 MB, and all twenty statements were then refused. Yielding in the planner would have kept that cost. The scanner now takes a long list of
plain literals as one literal, and the binder lifts it into an array. All twenty are answered in a second, and lists of any length share a plan. The parser sees `$0` in the list's
place, which fails in any code that does not expect it. A view's text is therefore never folded, and a test compares 22 kinds of list in eight places with the same list unfolded.

**Large commits switched the lead off.** Each of their commands was urgent, and three reads make up for one urgent write. So a range with 200 commands a second stopped closing ahead, and each read waited for
an entry behind a thousand rows: 16 ms a query, with cores to spare. Steps that nobody waits to see no longer count (f554c15). One client's p99 was 35 and 44 without that, and 17 and 21 with it.

**Stalled readers** each pulled three pages of 1 MiB before their socket filled, and three quarters were then refused for want of memory. Letting the kernel take only 256 KiB for each
changed p99 by less than runs differ. With a first page of 128 KiB as well, all thousand are served, at a p99 of 10 against 15 and 19.

**Each row of a long `INSERT` gave up its turn.** A million rows took 21 s, and now 9.

**Texts that never repeat** filled the plan cache, whose 45 MB of small objects every later collection marked. Past a sixteenth of its size, it keeps a shape only when that comes again.

**Pages of a join** now go on from the key of the scan that streams through it, and skip only what that scan's last push gave. A sort still starts again: keeping it between pages would need state at the replica,
which a hedge or a retry could not use.

## What is left, and what failed

With under four threads Go has no dedicated mark worker. Each thread marks until it has given 30% of the time since marking began, so the stretches grow to 7% of that time, and both threads take them together. Nothing in a program can
interrupt one. That is the rest of the large commits' p99, whose coordinator takes 400 ms of CPU to mark.

Ten such clients at once are the worst case that is left. Applying, saving and marking are no tasks, and together they fill both cores, so each small query takes 15 to 20 ms and they queue for seconds.
Slowing the commits would run them into their 30 s. The next thing to try is for a range's leader to refuse a second very large commit at once.

| Option | Result |
| --- | --- |
| Four threads while collecting, two of them parked in a raw `nanosleep`, to get a dedicated worker on two cores | A node hung in the first run. Never committed |
| Spare threads | Large commits 36 to 10, but only with cores to spare, and ten at once still 730. The benchmark gives none |
| Turns of 250 µs, not 500 | Tight loops had a median of 3 against 5, but fewer answers and no better p99, in two pairs of runs. Never committed |
| One large change at a time on each node, whose steps wait for the collector | One client 64, and ten still ended refused, after 52 s in place of 26. Never committed |
| Chains and intents in a few slabs for each command | Kept. Not measured alone |
| A statement's changed rows as encoded bytes | Not built. They are about two thirds of that marking, and conflicts, savepoints and `RETURNING` all read them |
| Saving a range whenever it has many unsaved rows | Not built. Each save visits all the intents on disk, which would be quadratic |
