# An import settled the repeated hour by the order of its files

**How it showed.** Two hourly files of the night when summer time ends swapped their hours if they were given in the other order.

**Found by** a model that tested imports and exports of files.

**Cause.** A sensor's run of readings went on from one file into the next, and any neighbour counted as a sign of the direction.

**Fix.** Each file's readings of the hour are kept apart. They must be in order in exactly one direction, between the nearest readings that the file has on each side. Two files are joined only if one leads into the hour and the other out of it.

**What failed.** Judging each file by itself refused files that end at midnight UTC, which lies in Berlin's repeated hour. An existing test showed that.

**Test.** `TestTheOrderOfTheFilesDoesNotSettleTheRepeatedHour`, a seeded property.

**Cost.** Files that each hold one pass of the hour need a command each. Two rows of one file that have the same time and are swapped still cannot be noticed.
