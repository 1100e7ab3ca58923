# Two histories that had both leapt went on

**Found by** a model that tested the fix for a lost history with its own majority.

**How it showed.** On six real nodes, the lost history restarted once with a bare majority before it met the other. Three nodes then counted 510 readings and three 20, for all the 100 s that were watched.
In a test in which the other history had the higher generation, the lost one's replicas were deleted instead. Release 0.4.0 also gives the two answers.

**Cause.** A replica compared the other's leap with its log, or with the log's first term once that entry was gone. Its own later leap made that term the higher. The other's log was too short to reach this second leap.

**Fix.** A replica also stops if it has applied the index of a leap that its own list of leaps lacks.

**Test.** `TestTwoMajoritiesThatHaveBothLeaptAreToldApartWithoutTheirLogs`.

**Cost.** None. The list says nothing once it is full, after 32 leaps.
