# The changelog's mending steps did harm

**Found by** a model that tested the operator's tools. It caused the damage with release 0.4.0, added newer readings, upgraded three nodes in turn, and followed the steps as written.

| Step | How it showed | Now |
| --- | --- | --- |
| Delete readings whose times are off, and import them | The old statuses stayed and won, so an `Uncertain` reading showed `Bad` | Statuses and rejected readings are deleted too |
| Delete and import, with no `--backfill` | The readings were gone, and the new ones were rejected as `late` | Every load is a backfill |
| Import Manila's times again | The wrong readings stayed | They are deleted first |
| Run the command again to find a code of 0 | It exited with 0, and the bad value stayed | `--quality-codes da` |
| Subscribe with the old `--client-id` | That session had queued every message since. Each with no timestamp was stored again, and the missed one with a timestamp was `late` | The session goes into a spare cluster, and only the hole is imported |
| Delete the pairs that overlapping filters made | The first run of this release added those that the broker had queued twice for 0.4.0's filters | The step comes after that run |
| Rename a table with destroyed texts, and restore it | `42809`, since `text_readings` is renamed only with `readings`, which would take all newer readings along | The texts come by way of a spare cluster |
| Back up, and finalize once no history lacks copies | With a lost segment neither can happen, since giving it up needs the finalizing | Both steps say what to do then |

**Cause.** Each step was written with its fix, and did not allow for newer readings, companions or what a broker keeps.

**Not changed.** `shoal mqtt` could reject every second equal message in such a first queue. It cannot tell 0.4.0's session from its own after a lost `--state-dir`, where those would be real readings.

**Test.** None, as only the changelog changed. The new steps for imports, texts and the old session were run on real nodes.

**Cost.** Three steps need a spare cluster.
