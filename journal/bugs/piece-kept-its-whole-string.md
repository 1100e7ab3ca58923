# A piece of a string kept the whole string in memory, uncounted

**How it showed.** Sorting 300 results of `left(repeat('a', 30000000) || n, 1)` killed a node with a budget of 1 GiB. `parse_ident` and `regclass`
of a name of 32 MB ran for 10 s past a timeout. In a transaction, short literals from 120 messages of 20 MB took such a node to 3.4 GiB.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A Go substring shares its string's memory, and only its own length was counted. Splitting a name cannot be interrupted, and had no bound.

**Fix.** Every function's result is copied if an argument is over 64 bytes longer. A name can have 64 KiB. A transaction counts each text that its changes came from.

**Tests.** `TestAPieceDoesNotKeepItsWholeString`, `TestWhatCannotBeInterruptedIsRefused`, `TestTextsThatChangesCameFromCountTowardTheBudget`.

**Cost.** One more copy of such results. A transaction of long `INSERT`s reaches its limit sooner, by the length of their texts.
