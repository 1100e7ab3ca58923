# Counts, shifts and areas were taken for doubts

**Found by** models that reviewed [the fixes of guessing](json-was-guessed-at.md). Release 0.6.0 had saved all of these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Readings beside `"bad": 3` or `"good": 0` were a `doubtful status` | Any number under such a word was a truth | It is a count if it is over 1, if the key has had an odd and an even such number, or if its opposite stands beside it and is over 1 or equal. A word that names the trouble, such as `error`, may still have a code |
| A time with no zone beside `"shift": "AM"` was a `doubtful time` | Any AM or PM was | Only one that would change the time is, and not once its key has stood beside an hour that no clock of twelve shows |
| An import refused a column of `EAST`, `VOLT` or `ART` | Each abbreviates a zone | A bare abbreviation counts only if its column has no other word, and its heading is not known to name something else |

**Tests.** `TestACountOrAShiftPutsNoReadingInDoubt`, `TestAWordThatAlsoAbbreviatesAZoneIsNoneIfItsColumnShowsThat`.
`TestAPartOfATimeIsUsedOrPutsItInDoubt` pinned a doubt for 05:00 beside `a.m.`, which can mean only one time. It now has `p.m.`.

## What the bytes cannot tell

An unknown key or heading says nothing, so each row below is one input with two meanings, and any rule treats both alike. No further word in a list would change that: the next sender has another.

| The input | May be | Or | The default |
| --- | --- | --- | --- |
| A lone `"good": 0` that has had no count yet, or `"error": 3` | A count | A failure | Set aside |
| A small number whose first change comes as another reading leaps | A gear, or a load | The next machine | Set aside |
| Whole numbers that pick the levels of a file's only other column, or change on most rows | A gear beside a speed | Tags that are logged in bursts | Refused |
| Small numbers in no order, beside a reading of one level | A count of faults | Machines or tags that are alike | Saved as two sensors |
| A column of 1, with 0 where the other is 0 | A pump beside its flow | A status | Saved as two sensors |
| Numbers under 1 beside whole Unix times that do not repeat | A ratio | Fractions of the second | Saved as two sensors |
| A last cell with no line end that is like those before it | Whole | Cut off | Saved |

No default loses anything. The first three keep the input, and name the flag that settles it. They doubt because saving would merge levels that are far apart, or count a failure.
The next three save the column in question at the same times, so a join on the time still parts the machines, finds the failures or adds the fractions. Doubting those would stop every file and message with a counter, a switch or a ratio.
In the last, the file with the cut is byte for byte one that an editor writes.
