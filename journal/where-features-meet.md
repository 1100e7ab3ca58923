# Trying the features where they meet

**Problem.** Text readings, retention, corrections, lookups by key and sequences were each tested by themselves. The question was what a user
meets who combines them.

**Method.** A three-node cluster and PostgreSQL 15 got the same random statements: 15,000 on keys of 16 types, compared with values of other
types, and 2,800 that mixed backfills, deletes, splits and merges with queries of numbers and text. Awkward schemas were then backed up and restored, from this release and from 0.1.0.

**What differed.** Readings and corrections never did. The keys showed that `LIKE` dropped the padding of a `char(n)`. Two small
[differences](../docs/use/functions.md#differences-from-postgresql) of that type remain. In another, a `timestamp` key in a skipped hour, PostgreSQL's index missed rows that its own scan finds.

Most faults were in the restore, because it replays definitions under rules that had changed since they were made.

| Fault | Chosen | Not chosen |
| --- | --- | --- |
| A reading from under a longer `shoal.max_future` stopped the whole restore | Lift the limit while loading, and set the backup's settings last | Leaving the reading out: a restore brings back what the backup holds |
| A view named `text_T` lost its name to the new companion | A placeholder view holds the name until the tables exist | Creating views first, since they may read those tables |
| A second column that drew on a serial's sequence started again at 1 | Refuse `nextval` in a default | Saving the counter in the backup. Reading it is a write, so a backup would fail on full disks |

**The importer** took a Windows FILETIME for nanoseconds in 1974. The counts of most other epochs also fall before September 2001, when Unix time
gained its tenth digit, so that is where it now asks for `--epoch`. GPS time falls later, and cannot be told from Unix time. Quality 0 is good in OPC UA
and bad in OPC DA; a 192 in the same column settles it. One line of line protocol has no such neighbour, so there 0 stays good.
