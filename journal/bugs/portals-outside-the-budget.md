# One reader's portals or prepared statements killed a node

**How it showed.** 30 suspended portals of large values did it. So did 56 portals of a statement with a 10 MB literal, 5,900 statements of 32,000 parameters, or 300 portals with 10 MB names. A review of the last release found it.

**Cause.** Only a portal's arguments and a statement's text were counted, and the text only until the statement was closed.

**Fix.** A statement counts, with its types and plan, for as long as any portal has it. Sessions share plans, so a user is charged once for each. A portal's name and unsent rows count, and so do a cursor's text and rows. An idle connection lets go of a large message's buffer, and a parameter's name can have 8 KiB.

**Tests.** `TestWhatASessionKeepsCountsTowardTheBudget`, `TestTextOfACursorCountsTowardTheBudget`, `TestIdleConnectionKeepsNoLargeMessage`.

**Cost.** Such sessions get `53000` or `54000` where they used to grow.
