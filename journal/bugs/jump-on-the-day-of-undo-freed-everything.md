# A jump of the clocks on the day of undo freed everything

**Found by** a model that tested the fixes of access.

**How it showed.** A retention was cut from 6 hours to 4, and all clocks were then 8 hours ahead for 15 s. Every reading was freed.

**Cause.** A leap was counted from `UndoUntil`, which still lay ahead.

**Fix.** Until then it is counted from the freed cutoff, and is added to the period that freeing goes by. The usual pause would have cut the undo short, and a pause until its end could fill the disks.

**Tests.** `TestAJumpFreesNothingWhileAShorterRetentionCanBeUndone`.

**Cost.** After a true outage, freeing lags by its length for the rest of that day.
