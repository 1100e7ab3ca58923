# A query through a hub went by an old limit to plants

**Found by** a model that tested clients and limited users.

**How it showed.** On over 16 nodes, about half of the first queries after a wider limit counted only the old plants. After a narrower one they got a false `42501`.

**Cause.** A query starts under a guessed catalog, and starts again if the guess was wrong. It kept the plants that the guess had allowed.

**Fix.** A wrong guess also takes back the statement's rights, and what it told the transaction.

**Tests.** `TestAWrongGuessLeavesNoOldLimitToPlants`.

**Cost.** None.
