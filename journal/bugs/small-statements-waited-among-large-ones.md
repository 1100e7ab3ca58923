# Small statements waited among large ones, and a cancel let one run

**Found by** a model that tested the speed work of 0.7.0 (N1020, N1021, N1022). All three came with [the lines for large transactions and messages](a-thousand-large-transactions-committed-almost-none.md).

| It showed | Cause | Fix |
| --- | --- | --- |
| A query of 17 KB waited 3.1 s behind its user's backlog of 400 KB `INSERT`s | One line for all messages from 16 KiB | A line for each size, within a factor of four. The query now takes 5 ms |
| An `UPDATE` of one row waited 20 s and got `53000`, beside eight large ones of its shape | It waited on the guess that it would be large too | A guess makes it wait only behind 64 or more. Otherwise it begins, and waits once it has 64 KiB |
| A cancel ended the wait, and the statement then ran and committed | The connection took that cancel for one from an idle time | The message fails with the cancel's cause |

**Options.** A fixed size under which a message never waits would let 1,200 messages just under it fill a small node. Dropping the guess was measured before: 6 commits in place of 79.

**Cost.** Each size has all the room, so a crowd of mixed sizes can take more memory, and is then refused as in 0.6.0. A small statement still waits in a crowd of 64 large ones of its user, if it has their shape.
The first fix's load, 1,200 sessions with 5,000 rows each for 12 s, on crowded cores:

| Commits | Before | After |
| --- | --- | --- |
| `generate_series`, 512 MiB | 146 | 127 |
| The same, 4 GiB | 406 | 390 |
| `VALUES`, 4 GiB | 340 | 389 |
| `VALUES`, 512 MiB | 74, 93, 91, 71, 70, 116, 85, 70 | 92, 71, 92, 67, 87, 122, 99, 91 |
| Connections closed in those | 10, 32, 87, 23, 215, 234, 97, 39 | 98, 1,132, 218, 41, 76, 1,130, 61, 87 |

The rows fill that node after about 90 commits. More connections were closed in six of the eight pairs, and twice nearly all. Eight further runs of the new code alone closed 0 to 91.
I found no cause in the change, since those texts are of one size and need no guess. Any `58000` opens the line for all, which would give that number, but I did not keep those two runs' errors.

**Tests.** `TestAMessageWaitsOnlyBehindThoseOfAboutItsSize`, `TestACancelEndsAStatementThatWaitsToBeRead`, and `TestALargeTransactionWaitsForOlderOnesAndInACrowdHoldsNothingMeanwhile`. The last replaces a test which demanded that the ninth holds nothing while it waits. It demands that of the 65th, and that one row passes.
