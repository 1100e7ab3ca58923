# A queued time took the wrong pass of the repeated hour

**How it showed.** A message with no zone from the first pass was an hour late if it was read after the clocks had changed.

**Found by** a model that tested posts and brokers, as a lead from reading.

**Cause.** It got the offset that held when it was read.

**Fix.** Only a live sender's does. A queued one is of the first pass until its topic's times go back.

**Test.** `TestTimesWithNoZoneKeepTheirPassOfTheRepeatedHour`.

**Cost.** A new run whose backlog starts within the second pass cannot tell, and takes that for the first.
