# A small INSERT over large rows killed every replica

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` of 700 short rows, whose keys had rows of 1 MB, took three nodes of 512 MiB past 1.5 GiB, and again at each start.
With 70 such rows it got `40003` through any node but the leader, as the result passed 64 MiB.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Applying a command held the chains of all its rows at once, and put every conflicting row in its result. The statement's node did not count those rows either.

**Fix.** A check holds 8 MiB of chains, and loads the rest again to write them. It ends at 8 MiB of conflicting rows. An `INSERT` that updates nothing asks for no values.
Other statements count the large rows that they meet, also in a transaction block.

**Tests.** `TestASmallCommandOverLargeRowsHoldsFewOfThem`, `TestLargeRowsThatAnInsertMeetsAreLeftOutOrCounted`.

**What failed on the way.** Nothing.

**Cost.** One more flag in a command's trailer. An upsert takes an attempt for each 8 MiB of rows that one command meets, and is refused if they do not fit the budget.
