# After damage, neither TRUNCATE nor a retention ended the refusal

**How it showed.** One bit flipped in the footer of a single node's table. The operator truncated the readings, as the log said, and new ones could never be read. The refusal said that the cluster was slow.
A tester, a model that wrote none of the code, found it before it was released.

**Cause.** The lost keys covered every table of the range, also those of rows, and all future partitions. They ended only once all those tables were dropped.

**Fix.** Once no voter has them, they are cut down to the tables and partitions in which the range has archived blocks. Only reads that may meet them are refused, with `58000` and the range's name.

**Test.** `TestALossCoversNoTableOfRowsAndNoLaterTime`. **Cost.** One audit of the hole, at each start while it lasts.
