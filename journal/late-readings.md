# Stored late readings

## The problem

A replay after an outage was set aside whole. Backfills could place it, but only an admin's, a sensor could take 1,023 of them, and it was read layer by layer for ever.

## Writing

| Option | Verdict |
| --- | --- |
| Append, and backfill what was skipped | A device's request would appear in two parts |
| Check every write first | A read for each live request |
| **Append, but leave a device alone if one reading is late; then backfill that device** | Chosen. A request whose readings are all old goes straight to the backfill, or it would be logged twice |

A backfill used to be held back by any other since its check. Now the applier looks for the very times in the layers' unsealed readings, which every replica has.

An overwrite is a backfill that carries the tombstones of what it replaces. A resend must not undo a `DELETE` either. Tombstones cannot tell: they reach back over gaps, overwrites leave them too, and flattening drops them.
So a sensor keeps the stretches from the first to the last deleted reading in a list of their own.

## Flattening

| Option | Verdict |
| --- | --- |
| One settled layer that exists only in segments, as first planned | It needs the same guards, and every read still takes two layers |
| Write the layers again into a new one | Layers only append, so their numbers are never free |
| **Move them into layer 0's segments, and drop the tombstones** | Chosen. The sensor is plain again |

Three things must change at once: the columns, the row of corrections and the list of files. Rows have one version, and readers take the newest list. Failing the views that are open would starve long reads during a run of steps, so the store keeps a chain of what each step has replaced, which only open views hold.
A `DELETE` that was worked out before a step is refused, and worked out again. Layer 0 gives up its memory up to the moved readings, so a step waits until they are 20 minutes old.

## What was slow

| Found | Change | Gain |
| --- | --- | --- |
| `shoal.backfill` deleted each row by itself, which split its pack | A command deletes whole packs | From about 40 times `COPY`'s time to 6.6 |
| The rest was making a row of each rejected reading | A scan adds a pack by columns | 13.6 s to 1.2 for two million, where `COPY` took 1.8 (single runs on a busy host) |
| A corrected column was read a device at a time, and each late write had readers decode all the group's corrections again | Layers are read as columns, and a write that only extends one moves a time on the group | Not measured alone |
| 130,000 scattered overwrites made `count(*)` take 5 to 16 s, as each stretch decoded a chunk | Dense stretches are read in one pass | Not measured alone |

`scripts/bench-replay` puts 45 million readings behind live ones, under all of `veltra` on six nodes. Two runs on a host that was short of CPU took 57 and 48 s.
The median second's p99 went from 10 to 26 ms and from 8 to 11, and the worst seconds had 122 and 167. **So the minute is met, and the 15 ms is not.**

Six nodes each let in 96,000 readings at once, all for two or three ranges, which apply a late one in about 340 ns on one core. Those ranges' readers waited behind them. A leader now spaces such commands out, by three times what they have lately cost.
Two runs took 54 and 55 s. Their median seconds had 8.9 and 8.4 ms, nine in ten were within 13 and 15, and the worst had 105 and 48. That is the replay's first second, when queries queue for a core. **So the 15 ms is still missed in about five seconds of the minute.**
A third run, on a starved host, got two 503s, and ended with no report. Half of that hour of a line then takes 3 to 6 ms to read, and 6 to 15 a minute later.

I took that first second for the store's. But most of its slow statements had waited for their sockets, and the script started 240 `curl`s at that moment, on the same machine. Started five seconds earlier, and sending nothing, they made a second of 34 and of 38 ms by themselves, in spite of `nice`.
The script now does so, and releases them together. Each node also lets a backlog in by degrees after a lull. These are one run each, and both took 51 s:

| p99 in ms | The first second | Its slow statements | Median second | Nine in ten | Other seconds over 15 |
| --- | --- | --- | --- | --- | --- |
| All at once | 25 | 41 | 7.8 | 9.5 | 17, 19 |
| By degrees | 19 | 17 | 8.0 | 9.7 | 23 |

**So two seconds of the minute still miss the 15 ms.** The other came 15 s into both runs, had no statement over 25 ms, and is not traced. Just after the replay, the hot spot jumped as the script counted the 45 million. That second had 24 ms in one run and 71 in the other, which also logged a pause.

A third of applying is still the reading of each sensor's row, which is done twice.

## What the model found

A view that stayed open across a `DELETE` and its `Reclaim` showed no readings in place of an error. [That was older](bugs/a-view-across-a-reclaim-missed-readings.md) than this work.
