# Buckets when the clocks change

## The problem

`time_bucket` with a zone rounded the wall clock down and converted back, with one patch for the repeated hour. Gap filling
stepped by a rule of its own: add the width on the wall clock. Four ordinary queries on Berlin's two days showed the result.
A bucket started after its reading, a later reading went to an earlier bucket (90, 30 and 60 readings in three hours), and
gap filling left out an hour of a 25-hour day. Our tests had compared with a reference written in SQL by the same recipe, so they agreed.

## Options

| Option | Why not |
| --- | --- |
| More patches to "round, then convert" | Each answers one instant, and nothing makes neighbouring instants agree |
| TimescaleDB 2.28's way, from its source: apply the offset in UTC, and step back by the width until the start is not after the reading | A shift that starts at 06:00 starts at 05:00 or 07:00 on those days, and stepping back can leave the grid |
| Every instant at which the wall clock shows a mark is an edge, and no other | Santiago and Havana skip midnight, so two days would be one bucket. Havana also repeats it, so one day would be two |
| Every skipped mark is an edge, where the old offset puts it | With 25-minute buckets, the moved marks fall between the real ones and make slivers |

**Chosen: define the edges, and let a bucket run from one to the next.** Holding the reading, tiling and order then follow by
construction. The edges are those of the third option, with two exceptions: a skipped mark counts if the width is longer than
the skip, which is exactly when it lands before the next mark, and a repeated mark counts once if the width is a day or more.
Shorter widths keep the released rule, so Berlin has a 1-hour bucket among its 2-hour ones in October.

Gap filling asks the same code for the next edge. That probes the function which finds a start, so the rule is written once.

## How it is checked

`builtin/grid_test.go` walks the wall clock minute by minute around every change of 22 zones in five years, for 17 widths with
offsets near the change, and demands the same edges, ends and summary cells. `buckets_test.go` checks on stored readings that
summaries, rows, conditions on a bucket and gap filling agree.

## The zone rules are built in

The docs used to ask operators to keep `tzdata` at one version. Replicas compute buckets, so two versions would silently
split a group. Go cannot be told to prefer its embedded copy, so the program now embeds the archive itself (400 KB). The price is
that a new rule needs a new build. Names became exact in any letter case, which the old guessing got wrong for `DumontDUrville`.

We assumed that Go's `ZoneBounds` is right. A test over all 598 zones found three (Winamac 2007, Metlakatla 2019, Ciudad Juárez 2022)
where it starts a period too early, because the compact files give way to a yearly rule. `PeriodStart` checks and corrects that.

## HAVING

TimescaleDB filters groups and then fills their places, so a day with too many readings comes back as a day with none.
We filter after filling. A condition on an aggregate then drops the gaps too, unless it allows NULL.
