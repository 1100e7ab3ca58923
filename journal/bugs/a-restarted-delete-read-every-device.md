# A restarted DELETE read every device again

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** A `DELETE` that took 0.4 s to read its table matched one reading that was corrected ten times a second. It got `40003` after 25 s.

**Cause.** Each of its 50 rounds ran the whole query, and so was overtaken again.

**Fix.** A later round reads only the corrected devices, unless its condition reads readings itself.

**Tests.** `TestARestartedDeleteReadsOnlyTheCorrectedDevices`.

**Cost.** None. It can still be refused if one device takes longer to read than the pause between corrections of a reading that it matches.
