# What a commit checks

## The problem

Three wrong results under default settings, none of which the simulation could see, because it runs no SQL:

1. `COMMIT` succeeded although a table that it wrote had been dropped and made again. Ranges ignore writes to a dropped table.
2. An `UPDATE` skipped a row whose key another client had just changed, since that looked like a deletion.
3. Conflicts compared values, so two `REPEATABLE READ` transactions could both run `UPDATE guard SET n = n`.

## Dropped tables

| Option | Verdict |
| --- | --- |
| `DROP` first fences the table in every range | Exact. But it would then need a majority in every range of the cluster (reasoned) |
| `DROP` marks the table, waits, and then removes it | Exact only if commits have a short deadline, and large ones take 30 s (reasoned) |
| **Each write checks the catalog of its own clock read** | Built. That read was already there, for the write's floor |

That leaves a drop which lands between the check and the commit's stamp. For one table that is harmless: nobody can tell it
from a commit followed by a drop. With two, a reader may see the drop before the other table's rows. So such a commit looks
again once it is visible, and reports `40003` if a table has gone. Success thus always means that all of it could be read.

## Moved rows

| Option | Verdict |
| --- | --- |
| Start again after any conflict | Each start waits one lead, so a hot row would take 13 updates a second (reasoned) |
| Start again if a row has vanished | Misses a move followed by an insert under the old key. And a queue's workers, who delete each other's rows, would never finish |
| Store where the row went, as PostgreSQL does | The follower must then read another range at an unclosed stamp |
| **Store when a row last left the key, and start again only then** | Built. The stamp is pruned with the versions, so it costs nothing at rest |

The false `23505` of three clients moving one row had a related cause. A commit across ranges can hear of a conflict in one
range while it is blocked in another, so the rows that it knows are no snapshot. Only a snapshot may now prove a duplicate.

## Versions

A mutation carries its statement's stamp, and conflicts with any later version. We first meant to drop the values altogether.
But a row that is learned from a conflict has a stamp which is not closed yet, and a second write can get the same one. So
those rows are compared by value as well. All others no longer send their old values, which halves the log of an update.
A deletion's stamp cannot count, because each replica prunes it in its own time.

## The test

`TestInterleavedSessionsMatchASerialModel` runs three sessions, with drops inside and outside transactions, and puts a rival
statement between each lone statement's read and its write. Its first 25 seeds found one more of the kind: a transaction that
inserted a row and deleted it again had no net change, so nothing checked its table or its key. After that fix, 600 seeds passed.
