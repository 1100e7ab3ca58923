# Changing a function's results during an upgrade

Three fixes change results: Unicode letters, whole origins of months, and filled buckets in the `interpolated_` functions.
A fragment names a function by its id, so a node of 0.5.0 and one of 0.6.0 would have grouped one query's rows by two meanings of `lower`.
A roll-up's frozen parts hold buckets and filtered counts, and its readings may be gone.

## Options

None of these was timed. They differ in what they get right.

| Option | Verdict |
| --- | --- |
| Change the code under the same id | Mixes meanings in one query, and cuts a roll-up's month in two |
| Send the cluster's version in `Env` | A new field, and still one meaning for a whole query, which an old roll-up cannot share |
| Run the new functions at the receiving node until finalizing | Two nodes answer differently, and `ILIKE` ships every row |
| Rewrite stored views at finalizing, with `COLLATE "C"` and `date_trunc` | An old backup brings the old text back |
| **A second id for each revised function, which the binder chooses** | Chosen. The plan carries the meaning, and the optimizer still goes by the name |

## Stored definitions

A view that is made at version 7 has `Revised`. An earlier plain view follows the new letters, so that it agrees with the query that reads it.
The first guess was that it could follow everything. It cannot follow the origins: its text was fixed when it was made, so `'2026-01-01'` is stored as midnight in UTC,
and Berlin's months would have moved to 01:00. An earlier roll-up keeps the letters too.

A backup holds definitions as SQL, so the mark needs a spelling: `WITH (functions_of = '0.5.0')`. `shoal.definitions` binds each old view, and prints that only if it matters.
A backup from before version 7 cannot have it, since 0.5.0 must read that, so the restore adds it.

## Costs

The old functions stay, as parameters of the same code. A literal origin with a time zone is pinned in the plan cache, since whether it has an offset chooses the overload.
A query that reads an old roll-up and also calls `lower` itself has both meanings, each in its own place.

These times are for 300,000 short strings in one process on a shared machine, with the old and the new functions in turn, three times each.

| Test | Old, ms | New, ms |
| --- | --- | --- |
| `ILIKE`, ASCII | 232 to 254 | 137 to 155 |
| `ILIKE`, beyond ASCII | 238 to 241 | 175 to 179 |
| `~ '\w+\s\d'`, ASCII | 192 to 201 | 197 to 203 |
| The same beyond ASCII | 160 to 171 | 180 to 210 |
| `~ '\yseal\y'`, beyond ASCII | 151 to 166 | 394 to 404 |

Ignoring case, each spelled-out class takes 4 to 20 ms to compile, since Go folds it a character at a time. So those have the lower limit of 64.

## Is an old view's result wrong?

It stood among the known wrong answers for a while. But the manual of 0.5.0 defined both results, so an old view gives what its author was promised, and
changing that at an upgrade would be the wrong answer. Refusing it would stop dashboards, and shut frozen buckets in. So it stays as it is, as a rule of the upgrade.

That was reversed in 0.7.0: see [the bug](bugs/an-old-view-disagreed-with-its-text.md).
