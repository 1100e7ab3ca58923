# An import joined files that overlap in the repeated hour

**How it showed.** Two files both had 02:00, 02:30 and the second 02:30 of the night when summer time ends. Two readings were saved in both passes, and the third was rejected as a conflict, with exit code 1.

**Found by** a model that dealt random readings of that night into files.

**Cause.** One file led into the hour and the other out of it, and neither stepped back. So they were taken for its two passes.

**Fix.** Files are not joined if one has two values at one time, since the clock may have turned between those.

**Test.** `TestFilesThatBothHaveTheRepeatedHourAreNotJoined`.

**Cost.** Such files need `--repeated-hour`.
