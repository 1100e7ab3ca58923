# An import saved half of a last cell, and merged tags that took no turns

**Found by** a model that tested 0.6.0 (K816, P805).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K816 | The `2` that was left of `21.57` was saved, with exit 0 | Only missing cells showed a cut | With no line end, the last cell is compared with the 200 before it, of its own sensor. It is cut off if it is shorter or coarser than all, far below the latest, or the start of a longer text |
| P805 | `TagIndex,Val` with tags in any order became two sensors | Levels were compared only once the numbers took turns | Each time a number comes back, the value is compared with that number's last one and with the row before. If it is three times nearer to its own in over half of the returns, the file is refused |

Refusing every file with no final line end would need no rule, but editors and many programs write those. "Shorter than any other" fails one whole file in two where numbers are written in their shortest form.

For the tags, the sum of the jumps that turns are judged by misses a tag that has most of the rows, and any tag with under three rows switched it off. A count of returns has neither fault.
A machine's state picks levels too. So a switch must change in a quarter of the rows, and a column with a measurement's heading must also pass the old test of jumps.
Tags with the same level and no order still look like a count beside a sensor. No word was added to a list: `Val` is as unknown as before.

**Tests.** `TestALastCellThatIsCutAnywhereIsLeftOut` cuts at every byte, and `TestTagsThatAreLoggedOnChangeAreNotMergedUnderAnyHeading` renames and moves the column. `TestAWholeFileNeedsNoLineEnd` and `TestWholeNumbersThatAreReadingsAreNotTakenForTags` guard the other side.
